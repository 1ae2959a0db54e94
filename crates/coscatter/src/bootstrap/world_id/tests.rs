use super::*;
use crate::Key;
use std::net::SocketAddr;

/// Rank 0 of two, with a key and a store that no other test has.
fn config() -> Config {
    let mut config = Config::default();
    (config.size, config.key, config.store) = (2, Some(Key::random()), Some(Key::new_secret().into()));
    config.seeds = vec![SocketAddr::from(([127, 0, 0, 1], 7))];
    config
}

/// Joins and closes.
fn id(config: &Config) -> WorldId {
    let joining = Joining::begin(config).unwrap();
    joining.is_closed.store(true, SeqCst);
    joining.id
}

#[test]
fn after_a_world_that_has_not_closed_a_name_serves_only_a_restart_and_a_refusal_lasts() {
    let mut config = config();
    let counts = [0, 1, 1, 2].map(|restarts| {
        config.restarts = restarts;
        Joining::begin(&config).ok().map(|it| it.id.count)
    });
    assert_eq!(counts, [Some(0), Some(0), None, None]);
    config.world = Some("next".into());
    assert_eq!(id(&config).count, 0);
}

#[test]
fn each_join_after_a_close_means_the_next_world_unless_the_restarts_have_risen() {
    let mut config = config();
    let counts = [0, 0, 1, 1, 2, 0, 1].map(|restarts| {
        config.restarts = restarts;
        id(&config).count
    });
    assert_eq!(counts, [0, 1, 1, 2, 2, 3, 3]);
}

#[test]
fn each_name_rank_key_and_seed_has_its_own_count() {
    let first = config();
    let changes: [fn(&mut Config); 5] = [
        |it| it.world = Some("other".into()),
        |it| it.job = "another".into(),
        |it| it.rank = 1,
        |it| it.key = Some(Key::random()),
        |it| it.seeds[0].set_port(8),
    ];
    for (earlier, change) in (0..).zip(changes) {
        let mut other = first.clone();
        change(&mut other);
        assert_eq!((id(&first).count, id(&other).count), (earlier, 0));
    }
}

#[test]
fn the_worlds_name_goes_before_the_jobs_and_that_before_the_command() {
    let name_with = |settings: &[(&str, &str)]| {
        let mut config = Config::default();
        settings.iter().for_each(|(name, value)| config.set(name, value).unwrap());
        name(&config, None)
    };
    let (world, job) = ("COSCATTER_WORLD", "COSCATTER_JOB");
    assert_eq!(name_with(&[(world, "a"), (job, "b")]), name_with(&[(job, "a")]));
    assert_ne!(name_with(&[(job, "a")]), name_with(&[(job, "b")]));
    // So the ranks of a job that has stores can be given a name, and keep them.
    assert_ne!(name_with(&[(job, &Config::default().job)]), name_with(&[]));

    let mut interpreted = Config::default();
    interpreted.set_default_job("tide.py".into());
    assert_eq!(name(&interpreted, None), name_with(&[]));
}

#[test]
fn a_join_from_a_communicator_has_no_id() {
    let mut config = config();
    config.is_introduced = true;
    assert_eq!([id(&config), id(&config)], [WorldId::default(); 2]);
}

#[test]
fn a_script_that_only_goes_down_from_its_folder_has_made_the_same_change_on_every_machine() {
    let change = |path: &str, first: &str| change(path.as_ref(), first.as_ref());
    assert_eq!([change("/a/x/", "/a"), change("/b/./x", "/b")], [Some("x".into()), Some("x".into())]);
    assert_eq!([change("/a/", "/a"), change("", "")], [None, None]);
    assert_eq!([change("/b", "/a"), change("/b", "")], [Some("/b".into()), Some("/b".into())]);
}

#[test]
fn a_worlds_folder_has_the_same_name_in_every_build() {
    let mut config = config();
    config.world = Some("dé".into());
    // One word of three bytes, and one path that is absent.
    let digest = first_word(blake3::hash(b"\x01\x03d\xc3\xa9\x01\x00"));
    assert_eq!(Joining::begin(&config).unwrap().folder(), format!("world-{digest:016x}-0"));
}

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

fn id(config: &Config) -> WorldId {
    Joining::begin(config).unwrap().id
}

#[test]
fn a_name_serves_again_only_for_a_restart_and_a_refusal_lasts() {
    let mut config = config();
    let are_taken = [0, 1, 1, 2].map(|restarts| {
        config.restarts = restarts;
        Joining::begin(&config).is_ok()
    });
    assert_eq!(are_taken, [true, true, false, false]);
    config.world = Some("next".into());
    id(&config);
}

#[test]
fn each_name_rank_key_and_seed_can_be_used_once() {
    let first = config();
    let changes: [fn(&mut Config); 6] = [
        |_| (),
        |it| it.world = Some("other".into()),
        |it| it.job = "another".into(),
        |it| it.rank = 1,
        |it| it.key = Some(Key::random()),
        |it| it.seeds[0].set_port(8),
    ];
    for change in changes {
        let mut other = first.clone();
        change(&mut other);
        assert_eq!([(); 2].map(|()| Joining::begin(&other).is_ok()), [true, false]);
    }
}

#[test]
fn the_worlds_name_goes_before_the_jobs_and_the_command() {
    let name_with = |settings: &[(&str, &str)]| {
        let mut config = Config::default();
        settings.iter().for_each(|(name, value)| config.set(name, value).unwrap());
        names(&config, None)
    };
    let (world, job) = ("COSCATTER_WORLD", "COSCATTER_JOB");
    assert_eq!(name_with(&[(world, "a"), (job, "b")]), name_with(&[(world, "a")]));
    assert_ne!(name_with(&[(job, "a")]), name_with(&[(job, "b")]));
    // So the ranks of a job that has stores can be given a name, and keep them.
    assert_ne!(name_with(&[(job, &Config::default().job)]), name_with(&[]));

    let mut interpreted = Config::default();
    interpreted.set_default_job("tide.py".into());
    assert_eq!(names(&interpreted, None), name_with(&[]));
}

#[test]
fn a_join_from_a_communicator_has_no_id() {
    let mut config = config();
    config.is_introduced = true;
    assert_eq!([id(&config), id(&config)], [WorldId::default(), WorldId::default()]);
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

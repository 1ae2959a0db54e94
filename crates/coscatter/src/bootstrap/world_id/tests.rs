use super::*;
use std::net::SocketAddr;

/// Rank 0 of two, with an id that no other test has.
fn config() -> Config {
    let mut config = Config::default();
    (config.size, config.key, config.job) = (2, Some(Key::random()), new_job(None).unwrap());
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
fn ranks_compare_the_job_and_the_name_and_a_world_without_one_is_main() {
    let (first, mut restarts) = (config(), 0);
    let mut id_with = |job: &str, world: Option<&str>| {
        let mut config = first.clone();
        restarts += 1;
        (config.job, config.world, config.restarts) = (job.into(), world.map(Into::into), restarts);
        id(&config)
    };
    let plain = id_with("a", None);
    let others = [id_with("a", Some("main")), id_with("b", None), id_with("a", Some("b"))];
    assert_eq!(others.map(|it| it == plain), [true, false, false]);
}

#[test]
fn ranks_that_are_started_by_hand_need_an_id_and_a_world_of_one_draws_its_own() {
    let mut config = config();
    config.job.clear();
    let refusal = Joining::begin(&config).unwrap().demand_id(&config).unwrap_err().to_string();
    assert!(refusal.contains("COSCATTER_JOB=$(coscatter new)"), "{refusal}");
    let [first, second] = [(); 2].map(|()| Joining::begin(&Config::default()).unwrap().job);
    assert!(!first.is_empty() && first != second);
}

#[test]
fn an_inherited_id_serves_one_unnamed_case_of_a_process_even_without_peers() {
    let mut config = Config::default();
    config.store = Some("results".into());
    config.inherit_job(&new_job(None).unwrap());
    assert_eq!([(); 2].map(|()| Joining::begin(&config).is_ok()), [true, false]);
}

#[test]
fn a_join_from_a_communicator_sends_no_id() {
    let mut config = config();
    config.is_introduced = true;
    assert_eq!([id(&config), id(&config)], [WorldId::default(), WorldId::default()]);
}

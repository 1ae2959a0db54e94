use super::*;
use proptest::prelude::*;

/// The settings in `NAME=value` words.
fn parse(words: &str) -> Result<Config> {
    let pairs = words.split_whitespace().map(|word| word.split_once('=').unwrap());
    Config::from_variables(pairs.map(|(name, value)| (name.into(), value.into())), None)
}

fn complaint(words: &str) -> String {
    parse(words).and_then(|config| config.settings()).unwrap_err().to_string()
}

#[test]
fn the_reference_lists_every_setting_and_no_other() {
    let page =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/settings.md")).unwrap();
    let rows = page.lines().filter_map(|line| line.strip_prefix("| `")?.split('`').next());
    let listed: Vec<&str> = rows.filter(|name| name.starts_with("COSCATTER_")).collect();
    let known: Vec<&str> = table::SETTINGS.iter().map(|(name, _)| *name).collect();
    assert_eq!(listed[..listed.len() - usize::from(!cfg!(debug_assertions))], known);
}

#[test]
fn with_no_launcher_it_is_a_world_of_one() {
    assert_eq!(parse("PATH=/bin COSCATTER_KEY=").unwrap().settings().unwrap().job_config.size, 1);
}

#[test]
fn the_variables_of_a_module_system_are_no_settings() {
    let module =
        "COSCATTER_ROOT=/opt COSCATTER_DIR=/opt COSCATTER_VERSION=1 COSCATTER_INCLUDE_DIR=/opt/include";
    assert!(parse(module).unwrap().store.is_none());
    parse("COSCATTER_ROOTDIR=/opt COSCATTER_LIB64=/opt COSCATTER_SHLIB=-lcoscatter COSCATTER_DOC=/opt")
        .unwrap();
    assert!(complaint(&format!("{module} COSCATTER_STORE_DIR=/s")).contains("did you mean COSCATTER_STORE?"));
    assert!(complaint("COSCATTER_=1").contains("no such setting"));
    assert!(Config::default().set("COSCATTER_DIR", "/s").is_err());
    assert!(table::SETTINGS.iter().all(|(name, _)| table::is_meant_as_setting(name)));
}

#[test]
fn values_are_read_with_their_units() {
    let config = parse(
        "COSCATTER_BUDGET=1.5GiB COSCATTER_TIMEOUT=500ms COSCATTER_DEADLINE=2min COSCATTER_PORTS=7000-7100 \
         COSCATTER_SEEDS=localhost:7,[::1]:8 COSCATTER_POLICY=dealt COSCATTER_DURABILITY=bare",
    )
    .unwrap();
    assert_eq!((config.budget_bytes, config.ports), (3 << 29, Some(7000..=7100)));
    assert_eq!((config.timeout, config.deadline), (Duration::from_millis(500), Some(Duration::from_mins(2))));
    assert_eq!(config.seeds, ["127.0.0.1:7".parse().unwrap(), "[::1]:8".parse().unwrap()]);
    assert_eq!((config.policy, config.durability), (Policy::Dealt, Durability::Bare));
}

#[test]
fn a_seed_whose_name_does_not_resolve_is_left_out_while_another_does() {
    // No resolver is asked about a name with an empty label.
    let config = parse("COSCATTER_SEEDS=gone..invalid:7,127.0.0.1:7").unwrap();
    assert_eq!((config.seeds, config.unresolved_seeds.len()), (vec!["127.0.0.1:7".parse().unwrap()], 1));
    assert!(complaint("COSCATTER_SEEDS=gone..invalid:7").contains("seed 1 does not resolve"));
}

#[test]
fn each_mistake_names_its_setting_and_the_cure() {
    for (words, expected) in [
        ("COSCATTER_BUDGTE=1G", "COSCATTER_BUDGTE: no such setting; did you mean COSCATTER_BUDGET?"),
        ("COSCATTER_LOG_LEVEL=info", "did you mean COSCATTER_LOG?"),
        ("COSCATTER_COLOUR=red", "no such setting; there are COSCATTER_RANK, "),
        ("COSCATTER_BUDGET=1MiB", "COSCATTER_BUDGET: 1048576 bytes are too few for 1 rank(s); give at least"),
        ("COSCATTER_BUDGET=lots", "such as 256MiB"),
        ("COSCATTER_TIMEOUT=10", "COSCATTER_TIMEOUT: \"10\" is not a time with its unit"),
        ("COSCATTER_TIMEOUT=0s", "must be from 10ms"),
        ("COSCATTER_POLICY=fast", "not one of adaptive, direct, dealt"),
        (&format!("COSCATTER_JOB={}", "x".repeat(256)), "COSCATTER_JOB: is too long"),
        ("COSCATTER_KEEP=1", "must be from 2 to 64"),
        ("COSCATTER_PORTS=9-8", "such as 7000-7100"),
        ("COSCATTER_SEEDS=127.0.0.1:1,127.0.0.1", "seed 2 is not a host:port"),
        ("COSCATTER_KEY_FILE=/dev/null", "COSCATTER_KEY_FILE: holds no secret"),
        ("COSCATTER_KEY_FILE=secret", "COSCATTER_KEY_FILE: cannot read that file"),
        ("COSCATTER_RANK=0", "COSCATTER_SIZE: is needed"),
        ("COSCATTER_SIZE=2", "COSCATTER_RANK: is needed"),
        ("COSCATTER_RANK=0 COSCATTER_SIZE=0", "cannot have 0 ranks"),
        ("COSCATTER_RANK=0 COSCATTER_SIZE=1048577", "cannot have 1048577 ranks"),
        ("COSCATTER_RANK=2 COSCATTER_SIZE=2", "COSCATTER_RANK: is 2, but 2 rank(s) count from 0 to 1"),
        ("PMI_RANK=x PMI_SIZE=2", "PMI_RANK: \"x\" is not a whole number"),
        ("PMI_RANK=0 PMI_SIZE=2", "COSCATTER_KEY: several ranks need a secret"),
        ("PMI_RANK=0 PMI_SIZE=2 COSCATTER_KEY=k", "COSCATTER_SEEDS: several ranks need a place to meet"),
    ] {
        assert!(complaint(words).contains(expected), "{words} gave: {}", complaint(words));
    }
}

#[test]
fn vector_instructions_can_be_forced_up_to_what_the_processor_has() {
    for (name, simd) in ["plain", "avx2", "avx512"].into_iter().zip(Simd::ALL) {
        let forced = parse(&format!("COSCATTER_SIMD={name}")).unwrap().force_simd();
        assert_eq!(forced.is_ok(), simd <= Simd::best());
        assert_eq!(Simd::current(), simd.min(Simd::best()));
    }
}

#[test]
fn secrets_and_seeds_are_never_shown() {
    assert!(!complaint("COSCATTER_KYE=hunter2").contains("hunter2"));
    let shown = format!("{:?}", parse("COSCATTER_KEY=hunter2 COSCATTER_SEEDS=127.0.0.9:7000").unwrap());
    assert!(!shown.contains("hunter2") && !shown.contains("127.0.0.9"), "{shown}");
}

#[test]
fn bugs_can_be_planted_only_in_a_debug_build() {
    let planted = parse("COSCATTER_PLANTED=inexact-sum").map(|config| config.planted);
    assert_eq!(planted.ok(), cfg!(debug_assertions).then_some(Some(Bug::InexactSum)));
}

proptest! {
    #[test]
    fn no_text_makes_a_setting_panic(text in "\\PC{0,12}|[-0-9.e]{1,24}(ms|s|h|GiB)?") {
        // These two would ask the resolver and the file system.
        let local = table::SETTINGS.iter().filter(|(name, _)| !name.ends_with("SEEDS") && !name.ends_with("FILE"));
        for name in local.map(|(name, _)| *name).chain([&*text]) {
            let mut config = Config::default();
            let _ = config.set(name, &text).and_then(|()| config.settings());
        }
    }
}

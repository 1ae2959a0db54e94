//! Every setting: its variable, and how its text is read.

use super::{Config, Durability};
use crate::bootstrap::text::{self, Parsed, choice, duration, number};
use crate::error::{Error, Result};
use coscatter_base::{LinkSpeed, Policy};
use coscatter_os::cpu::Simd;
use tracing::level_filters::LevelFilter;

type Setter = fn(&mut Config, &str) -> Parsed<()>;

pub(super) const SETTINGS: &[(&str, Setter)] = &[
    ("COSCATTER_RANK", |config, text| number(text).map(|rank| config.rank = rank)),
    ("COSCATTER_SIZE", |config, text| {
        number(text).map(|size| (config.size, config.not_alone) = (size, None))
    }),
    ("COSCATTER_SEEDS", |config, text| {
        (config.seeds, config.unresolved_seeds) = text::addresses(text)?;
        config.seed_names = Some((text.to_owned(), config.seeds.clone()));
        Ok(())
    }),
    ("COSCATTER_KEY", |config, text| text::key(text.as_bytes()).map(|key| config.key = Some(key))),
    ("COSCATTER_KEY_FILE", |config, text| text::key_file(text).map(|key| config.key = Some(key))),
    ("COSCATTER_HOST", |config, text| text::name(text).map(|host| config.host = Some(host))),
    ("COSCATTER_DOMAIN", |config, text| text::name(text).map(|name| config.domain = Some(name))),
    ("COSCATTER_INTERFACE", |config, text| text::name(text).map(|name| config.interface = Some(name))),
    ("COSCATTER_PORTS", |config, text| text::ports(text).map(|ports| config.ports = Some(ports))),
    ("COSCATTER_STORE", |config, text| text::name(text).map(|path| config.store = Some(path.into()))),
    ("COSCATTER_JOB", |config, text| text::name(text).map(|id| config.job = id)),
    ("COSCATTER_WORLD", |config, text| text::name(text).map(|name| config.world = Some(name))),
    ("COSCATTER_DURABILITY", |config, text| {
        choice(text, DURABILITIES).map(|it| (config.durability, config.is_durability_inherited) = (it, false))
    }),
    ("COSCATTER_POLICY", |config, text| choice(text, POLICIES).map(|policy| config.policy = policy)),
    ("COSCATTER_BUDGET", |config, text| text::bytes(text).map(|bytes| config.budget_bytes = bytes)),
    ("COSCATTER_KEEP", |config, text| number(text).map(|keep| config.keep = keep)),
    ("COSCATTER_TIMEOUT", |config, text| duration(text).map(|time| config.timeout = time)),
    ("COSCATTER_JOIN_TIMEOUT", |config, text| duration(text).map(|time| config.join_timeout = time)),
    ("COSCATTER_DEADLINE", |config, text| text::duration_or_none(text).map(|time| config.deadline = time)),
    ("COSCATTER_LOG", |config, text| choice(text, LEVELS).map(|level| config.log = level)),
    ("COSCATTER_RECORD", |config, text| text::name(text).map(|path| config.record = Some(path.into()))),
    ("COSCATTER_LINKS", |config, text| choice(text, LINKS).map(|links| config.links = links)),
    ("COSCATTER_THREADS", |config, text| number(text).map(|count| config.threads = Some(count))),
    ("COSCATTER_SLOW_HOSTS", |config, text| {
        choice(text, &[("replace", true), ("report", false)]).map(|it| config.replaces_slow_hosts = it)
    }),
    ("COSCATTER_SIMD", |config, text| choice(text, SIMDS).map(|simd| config.simd = simd)),
    ("COSCATTER_RESTARTS", |config, text| number(text).map(|count| config.restarts = count)),
    ("COSCATTER_RESIZE", |config, text| {
        choice(text, &[("yes", true), ("no", false)]).map(|it| config.resize = it)
    }),
    ("COSCATTER_LOST", |config, text| text.parse().map(|stores| config.lost = Some(stores))),
    #[cfg(debug_assertions)]
    ("COSCATTER_PLANTED", |config, text| choice(text, BUGS).map(|bug| config.planted = Some(bug))),
];

const DURABILITIES: &[(&str, Durability)] = &[("stored", Durability::Stored), ("bare", Durability::Bare)];

const POLICIES: &[(&str, Policy)] =
    &[("adaptive", Policy::Adaptive), ("direct", Policy::Direct), ("dealt", Policy::Dealt)];

// Measured by default, since the wrong way can take twice as long. Choosing saves a probe of about 8 ms now and then.
// Choose where links are shaped over seconds, which no short probe sees. See journal/judging-links.md.
const LINKS: &[(&str, Option<LinkSpeed>)] =
    &[("measured", None), ("slow", Some(LinkSpeed::Slow)), ("fast", Some(LinkSpeed::Fast))];

const SIMDS: &[(&str, Option<Simd>)] = &[
    ("best", None),
    ("avx512", Some(Simd::Avx512)),
    ("avx2", Some(Simd::Avx2)),
    ("plain", Some(Simd::Plain)),
];

const LEVELS: &[(&str, LevelFilter)] = &[
    ("off", LevelFilter::OFF),
    ("error", LevelFilter::ERROR),
    ("warn", LevelFilter::WARN),
    ("info", LevelFilter::INFO),
    ("debug", LevelFilter::DEBUG),
    ("trace", LevelFilter::TRACE),
];

#[cfg(debug_assertions)]
const BUGS: &[(&str, coscatter_base::Bug)] = {
    use coscatter_base::Bug;
    &[
        ("no-credit", Bug::NoCredit),
        ("flat-tree", Bug::FlatTree),
        ("doubled-frame", Bug::DoubledFrame),
        ("vote-before-sync", Bug::VoteBeforeSync),
        ("reused-voter", Bug::ReusedVoter),
        ("uncommitted-read", Bug::UncommittedRead),
        ("inexact-sum", Bug::InexactSum),
        ("failed-repair", Bug::FailedRepair),
        ("hasty-grant", Bug::HastyGrant),
    ]
};

/// The words of which CMake and module systems make the variables that say where a package is installed.
const INSTALLATION_WORDS: &str = "BASE BASEDIR BIN BINDIR CFLAGS DIR DIRS DOC FFLAGS HOME INC INCDIR INCLUDE \
                                  INCLUDEDIR INSTALL INSTALLDIR LDFLAGS LIB LIB64 LIBDIR LIBRARIES LIBRARY LIBS \
                                  MAN PATH PREFIX ROOT ROOTDIR SHLIB SRC VER VERSION WWW";

/// Whether a variable of the environment is a setting, or a misspelt one, as `COSCATTER_STORE_DIR` is.
pub(super) fn is_meant_as_setting(name: &str) -> bool {
    let is_of_installation = |word| INSTALLATION_WORDS.split(' ').any(|it| it == word);
    name.strip_prefix("COSCATTER_").is_some_and(|words| !words.split('_').all(is_of_installation))
}

/// The setter of the variable `name`. A misspelt setting must not be silently ignored.
pub(super) fn find(name: &str) -> Result<Setter> {
    if let Some((_, setter)) = SETTINGS.iter().find(|(known, _)| *known == name) {
        return Ok(*setter);
    }
    if name == "COSCATTER_FENCED" {
        let advice =
            "to start a job on copies of its stores, run `coscatter store restore FOLDER --as NAME` on them";
        return Err(Error::bad_setting(name, format!("no such setting any more, so unset it; {advice}")));
    }
    let bare = |name: &str| name.to_ascii_uppercase().trim_start_matches("COSCATTER_").to_owned();
    let wanted = bare(name);
    let near = SETTINGS.iter().filter_map(|(known, _)| {
        let distance = strsim::osa_distance(&wanted, &bare(known));
        (distance <= 2 || wanted.contains(&bare(known))).then_some((distance, *known))
    });
    let advice = match near.min() {
        Some((_, known)) => format!("did you mean {known}?"),
        None => format!("there are {}", SETTINGS.iter().map(|it| it.0).collect::<Vec<_>>().join(", ")),
    };
    Err(Error::bad_setting(name, format!("no such setting; {advice}")))
}

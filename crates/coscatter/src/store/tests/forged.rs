//! Fuzzes what lies behind the checksums of each format's files: the upgrades, the opening of a store, and the export.

use super::*;
use crate::store::export::Export;
use coscatter_base::codec::decode;
use coscatter_core::Label;
use proptest::sample::Index;

fn sorted_entries(folder: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path()));
    paths.sort();
    paths
}

/// A file with good checksums, in which `change` has been made to the state, or to the `nth` record.
///
/// All formats frame these alike, so under the present header they are read with no upgrade.
fn forged(file: &[u8], is_state: bool, nth: usize, change: impl Fn(&[u8]) -> Vec<u8>) -> Option<Vec<u8>> {
    let format = if is_state { STATE_FORMAT } else { BLOCK_FORMAT };
    let (header, body) = file.split_at(file.len() - format.split(file).1.len());
    let present = [&format.header()[..], body].concat();
    let changed = if is_state {
        let slot = Slot::decode(&present)?;
        Slot { state: change(&slot.state).into(), ..slot }.encode()
    } else {
        let mut records = Vec::new();
        let (id, _) = block::decode(&present[..], |record| records.push(record)).ok()?;
        let (nth, mut encoder) = (nth % records.len(), Encoder::new(Vec::new(), id, 1));
        records[nth] = change(&records[nth]).into();
        records.into_iter().for_each(|record| encoder.append(record).unwrap());
        encoder.finish().unwrap();
        encoder.out
    };
    Some([header, &changed[FORMAT_BYTES..]].concat())
}

fn tag_of(file: &[u8]) -> Option<u64> {
    Some(decode::<Label>(decoded(file)?.1.first()?).ok()?.spec.tag)
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::with_cases(300) })]

    #[test]
    fn no_change_to_a_store_of_any_format_causes_a_panic(
        (job, file, at) in any::<(Index, Index, Index)>(),
        (is_state, nth, cut) in (any::<bool>(), 0..3usize, 0..3usize),
        new in prop_oneof![vec(0..4u8, 0..3), vec(any::<u8>(), 1..3), (1..10usize).prop_map(|it| [vec![255; it], vec![1]].concat())],
    ) {
        let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores");
        let mut jobs = [sorted_entries(&fixtures), sorted_entries(&fixtures.join("crashed"))].concat();
        jobs.retain(|it| it.join("rank-0").is_dir());
        let (job, root) = (job.get(&jobs), tempdir().unwrap());
        let paths = sorted_entries(job).into_iter().flat_map(|store| sorted_entries(&store));
        let files = Vec::from_iter(paths.map(|it| (root.path().join(it.strip_prefix(job).unwrap()), fs::read(&it).unwrap())));
        for (path, bytes) in &files {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
        }
        let (path, bytes) = file.get(&files);
        let (path, tag) = (if is_state { path.with_file_name("state") } else { path.clone() }, tag_of(bytes));
        let changed = forged(&fs::read(&path).unwrap(), is_state, nth, |old| {
            let at = at.index(old.len() + 1);
            [&old[..at], &new, &old[old.len().min(at + cut)..]].concat()
        });
        if let (Some(changed), Some(tag)) = (changed, tag) {
            fs::write(&path, changed).unwrap();
            _ = Export::find(&[root.path()], tag, None).and_then(|it| it.write_npy(&tempfile::tempfile().unwrap()));
            _ = Store::open(Place::Given(path.parent().unwrap().into()), "fixture");
        }
    }
}

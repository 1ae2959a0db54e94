use super::{Context, Level, Rank, Ways};
use crate::scatter::tests::{USUAL, harness::Job};

#[test]
fn each_source_has_one_way_to_each_rank_on_which_every_receiver_awaits_its_sender() {
    let hosts: [fn(u32) -> u32; 4] = [|rank| rank, |rank| rank / 5, |rank| rank % 7, |rank| rank.isqrt()];
    for (ranks, host) in (2..=43).flat_map(|ranks| hosts.map(|host| (ranks, host))) {
        let running = Job { ranks, host, writes: |_| 0, ..USUAL }.start();
        let mut contexts = running.into_contexts();
        for follows_wide_round in [false, true] {
            contexts.iter_mut().for_each(|context| context.follows_wide_round = follows_wide_round);
            let of = |it| Level::ALL.map(|level| Ways::of(it).senders_and_receivers(it, level));
            let all = Vec::from_iter(contexts.iter().map(of));
            let (senders, receivers) =
                all.iter().flatten().fold((0, 0), |sum, it| (sum.0 + it.0.len(), sum.1 + it.1.len()));
            assert_eq!(
                senders,
                receivers + contexts.len(),
                "nobody awaits more than its own source and what is sent"
            );
            for source in contexts.iter().map(Context::me) {
                let everybody = Vec::from_iter(contexts.iter().map(Context::me));
                let (mut open, mut reached) = (vec![((source, Level::Source), everybody)], 0);
                while let Some(((me, level), served)) = open.pop() {
                    let (context, receivers) = (&contexts[me.index()], &all[me.index()][level as usize].1);
                    assert!(level != Level::Total || served == [me]);
                    reached += u32::from(level == Level::Total);
                    for &(to, next) in receivers {
                        assert!(all[to.index()][next as usize].0.contains(&me));
                        let is_its = |&rank: &Rank| {
                            receivers.len() == 1 || Ways::of(context).receiver(context, level, rank) == to
                        };
                        open.push(((to, next), served.iter().copied().filter(is_its).collect()));
                    }
                }
                assert_eq!(reached, ranks);
            }
        }
    }
}

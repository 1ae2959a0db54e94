//! The blocks of a smaller job are larger than those that the memory bound counts.

use super::*;

const PIECES: u64 = 100;

/// Rank 0 of `size`, with its blocks of four rounds of so many `ranks`.
fn grown(ranks: u32, size: u32) -> Asker {
    let mut asker = Asker::among(size, 0, 1, Durability::Stored);
    let mut commit_state = CommitState::default();
    let records = (1..=4).map(|round| Record { round: Round(round), ranks, ..asker.record });
    records.clone().for_each(|record| commit_state.push(Outcome::Committed(record), 4));
    asker.results.block_store =
        BlockStore::new(records.flat_map(|it| (0..ranks).map(move |owner| it.block(Rank(owner)))));
    let holders = asker.results.holders.take().unwrap();
    asker.results.start(&mut asker.mail, holders, commit_state.into());
    // The blocks that fit need not be loaded here.
    asker.results.loads = Loads::default();
    asker
}

impl Asker {
    fn ask_for(&mut self, round: u64, places: &[u64]) {
        let block = Record { round: Round(round), ..self.record }.block(Rank(0));
        let read = Message::Read { nonce: 7, block, components: 1, places: Words::new(places, 0) };
        self.results.handle(&mut self.mail, Rank(0), &encode(&read)).unwrap();
        self.results.work(&mut self.mail, false);
    }

    /// Gives a record for each load, and counts them. Each piece has ten values, of which the first holds its place.
    /// The `stamp` rotates the pieces.
    fn serve_pages(&mut self, stamp: u64) -> usize {
        let mut loads = 0;
        while let Some(request) = self.results.block_store.disk.pop_front() {
            let DiskRequest::LoadFew(id, first) = request else { panic!("a whole block is loaded") };
            let (offset, mut record) = ((first - 1 + stamp) % PIECES * 10, Vec::new());
            let run = Run { slots: vec![0], words: vec![(offset as f64).to_bits()], ..Run::default() };
            Piece { offset, width: 10 }.encode(Type::F64, &run, &mut record);
            let batch = Batch { records: vec![record.into()], total: PIECES + 2, stamp };
            self.results.loaded(&mut self.mail, id, Ok(batch));
            loads += 1;
        }
        loads
    }

    fn answers(&mut self) -> Vec<Result<Vec<f64>, Refusal>> {
        let answer = |reply: Bytes| match decode(&Topic::read(&reply).unwrap().1).unwrap() {
            Message::Values(_, words) => {
                let mut bits = vec![0; words.len()];
                words.copy_to(&mut bits);
                Ok(bits.into_iter().map(f64::from_bits).collect())
            }
            Message::Refusal(_, refusal) => Err(refusal),
            other => panic!("{other:?}"),
        };
        self.mail.own.drain(..).map(answer).collect()
    }
}

#[test]
fn as_many_old_blocks_stay_in_memory_as_the_bound_has_room_for() {
    let jobs = [(4, 4), (3, 4), (2, 4), (1, 4), (1, 8)];
    assert_eq!(
        jobs.map(|(ranks, size)| grown(ranks, size).results.block_store.surplus.len()),
        [0, 1, 2, 3, 4]
    );
}

#[test]
fn reads_of_two_old_rounds_in_turn_load_only_the_records_that_have_their_cells() {
    for ranks in [1, 4] {
        let mut holder = grown(ranks, 8);
        for (round, loads) in [(1, 100), (2, 100), (1, 2), (2, 2)] {
            holder.ask_for(round, &[990, 31, 30, 990]);
            assert_eq!(
                (holder.serve_pages(0), holder.answers()),
                (loads, vec![Ok(vec![990.0, 0.0, 30.0, 990.0])])
            );
        }
    }
}

#[test]
fn long_reads_of_a_block_beyond_the_bound_share_a_pass_over_its_file() {
    let (mut holder, places) = (grown(1, 8), Vec::from_iter((0..PIECES).map(|nth| 10 * nth)));
    (0..4).for_each(|_| holder.ask_for(1, &places));
    assert_eq!(holder.serve_pages(0), 200);
    assert_eq!(holder.answers(), vec![Ok(places.iter().map(|&it| it as f64).collect()); 4]);
}

#[test]
fn a_file_that_was_written_anew_is_not_read_by_the_old_ones_directory() {
    let mut holder = grown(1, 8);
    for (stamp, answer) in [(0, Ok(vec![500.0])), (7, Err(Refusal::NotYet)), (7, Ok(vec![500.0]))] {
        holder.ask_for(1, &[500]);
        holder.serve_pages(stamp);
        assert_eq!(holder.answers(), [answer]);
    }
}

#[test]
fn paged_reads_are_put_off_while_the_disk_hangs_and_served_after() {
    let mut holder = grown(1, 8);
    [1, 2].into_iter().for_each(|round| holder.ask_for(round, &[500]));
    holder.mail.now = holder.results.wake_at().unwrap();
    holder.results.work(&mut holder.mail, false);
    holder.ask_for(1, &[20]);
    holder.serve_pages(0);
    assert_eq!(holder.answers(), [Err(Refusal::NotYet), Err(Refusal::NotYet), Ok(vec![20.0])]);
}

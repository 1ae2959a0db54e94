//! Moves a turn's bytes each way: the links take turns, and those with bulk are served side by side on the rank's threads.

use super::link::Link;
use super::reader::SCRATCH_BYTES;
use coscatter_channel::{Buffers, Payload};
use coscatter_core::node::Event;
use coscatter_os::{Crew, Shared};

/// For each thread: about the most that a turn moves each way, and that a link does before the next has its turn.
const TURN_BYTES: usize = 4 << 20;
const SHARE_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Pump {
    pub crew: Crew,
    /// The links with which the next turn begins.
    read_cursor: usize,
    write_cursor: usize,
    /// By thread: its buffer for small frames, and what it has read.
    readers: Vec<(Payload, Vec<Event>)>,
}

/// Serves some links in order, until the bytes of a turn run out. Its cursor is then at the first that it has left out.
struct Round<'a, I> {
    links: I,
    cursor: &'a mut usize,
    left_bytes: usize,
}

impl<'l, I: Iterator<Item = (usize, &'l mut Link)>> Round<'_, I> {
    /// The next link, after one that has moved so many bytes.
    fn next(&mut self, moved_bytes: usize) -> Option<&'l mut Link> {
        self.left_bytes = self.left_bytes.saturating_sub(moved_bytes);
        let (number, link) = self.links.next()?;
        if self.left_bytes == 0 {
            *self.cursor = number;
            self.links.by_ref().for_each(drop);
            return None;
        }
        Some(link)
    }
}

/// Those of `all` that have these `numbers`, which are in order.
fn chosen<'a>(
    all: &'a mut [Link],
    first: usize,
    numbers: &'a [usize],
) -> impl Iterator<Item = (usize, &'a mut Link)> {
    let (mut links, mut next) = (all.iter_mut(), first);
    numbers.iter().map_while(move |&number| {
        Some((number, links.nth(number - std::mem::replace(&mut next, number + 1))?))
    })
}

/// Has one of the `hands` serve each active link once, from number `cursor` on.
fn take_turns<H: Send>(
    (crew, hands): (&Crew, &mut [H]),
    (all, active, cursor): (&mut [Link], &[usize], &mut usize),
    serve: impl Fn(&mut H, &mut Link, usize) -> usize + Sync,
) {
    let ((earlier, later), start) =
        (active.split_at(active.partition_point(|number| number < cursor)), *cursor);
    let (before, after) = all.split_at_mut(start);
    let links = chosen(after, start, later).chain(chosen(before, 0, earlier));
    let round = Shared::new(Round { links, cursor, left_bytes: crew.threads() * TURN_BYTES });
    crew.each(hands, |hand| {
        let (mut moved_bytes, next) = (0, |moved_bytes| round.lock().next(moved_bytes));
        while let Some(link) = next(moved_bytes) {
            moved_bytes = serve(hand, link, crew.threads() * SHARE_BYTES);
        }
    });
}

impl Pump {
    fn threads(&self, (all, active): (&[Link], &[usize]), has_bulk: fn(&Link) -> bool) -> usize {
        let most = if self.crew.threads() > 1 { self.crew.threads() } else { 0 };
        active.iter().filter(|&&number| most > 0 && has_bulk(&all[number])).take(most).count().max(1)
    }

    pub fn write(&mut self, all: &mut [Link], active: &[usize]) {
        let hands = &mut vec![(); self.threads((all, active), Link::has_bulk_to_write)];
        take_turns((&self.crew, hands), (all, active, &mut self.write_cursor), |(), link, bytes| {
            link.write(bytes)
        });
    }

    /// A link's events keep their order.
    pub fn read(
        &mut self,
        (all, active): (&mut [Link], &[usize]),
        buffers: &Buffers,
        deliver: &mut Vec<Event>,
    ) {
        let threads = self.threads((all, active), Link::has_bulk_to_read);
        let reader = || (Vec::with_capacity(SCRATCH_BYTES).into(), Vec::new());
        self.readers.resize_with(self.readers.len().max(threads), reader);
        let hands = &mut self.readers[..threads];
        take_turns(
            (&self.crew, hands),
            (all, active, &mut self.read_cursor),
            |(scratch, events), link, bytes| link.read(bytes, (scratch, buffers), events),
        );
        hands.iter_mut().for_each(|(_, events)| deliver.append(events));
    }
}

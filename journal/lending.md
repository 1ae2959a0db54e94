# Lending pages: sorted lists under a window

**Decision.** A source sorts its spans into the order in which they will be read, and sends each reader a window of them at a time.
The reader merges the sources' lists in place, and answers with a count. All windows of one reader add up to a 64th of the budget.

| option | a reader's memory | |
|---|---|---|
| Send all spans at once, and queue an item for each (4922cfc) | 40 to 260 bytes a span, from every pool of the host | broke the bound |
| Queue only the extents of a bucket, as the merger did | 8 bytes a span, and still 200 for a bucket | calculated: 45 MB from 128 full pools of small pages. Thin writes have a bucket for each span |
| Put the lists in the source's pool | none | not built: cutting a tile makes more spans, at a time when the pool may be full |
| **Sorted lists under a window** | 16 bytes a span of the window | chosen |

## The problem

All of a host's sources may have everything for one block, and then one rank reads all their spans. Each pool bounded its own spans,
and nothing bounded their sum. We had written that down as left over, and had tested hosts of two ranks. The aggregator's
`bytes` left its queues out, so the simulator's check of the budget could not see it either.

The fullest rank in MiB, with a budget of 32 MiB, bare, keep 2, on `coscatter bench one-block --writes 1.1e6 --cells 5e7`:

| two hosts of | the bound | before | after |
|---|--:|--:|--:|
| 64 ranks | 55.8 | 89.7 | 21.0 |
| 128 ranks | 43.9 | 70.6 | 20.5 |

A window needs an order. An aggregator must have every source's entries for a bucket before it drains its table, so a source
that sent its first window for a late bucket would jam it. With sorted lists the least head is always there, or on its way.
A bucket that is longer than the window keeps its table open until the next list has come.

## An input that is read twice

Passes take different cells from the same arrays. If those change in between, a write can move from one window to another, and count
twice or never: totals of 4.4e7 and 1.9e7 were committed for 4e7. Each pass now has a checksum of what it has read, after conversion, so that
no change can slip between the check and the use. It is 16 lanes of xor, rotate and add. A plain sum would miss a swap, and Fletcher's
would miss a change of every sign. A pass that should be the only one takes none, and begins again with one if it overflows after all. A count of entries, which the first data path had, misses any change of values.

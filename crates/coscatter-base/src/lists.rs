//! Lists whose length the caller or the job's size decides, and whose memory the system may therefore refuse.

/// There was no memory for so many more bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoMemory(pub usize);

/// Appends an `item`.
pub fn try_push<T>(list: &mut Vec<T>, item: T) -> Result<(), NoMemory> {
    list.try_reserve(1).map_err(|_| NoMemory(2 * size_of_val(&list[..])))?;
    list.push(item);
    Ok(())
}

/// Lists all `items`.
pub fn try_collect<T>(items: impl IntoIterator<Item = T>) -> Result<Vec<T>, NoMemory> {
    let (mut items, mut list) = (items.into_iter(), Vec::new());
    let fewest = items.size_hint().0;
    list.try_reserve_exact(fewest).map_err(|_| NoMemory(fewest.saturating_mul(size_of::<T>())))?;
    items.try_for_each(|item| try_push(&mut list, item))?;
    Ok(list)
}

//! Numbers and names as people read them.

/// Text from a job or a recording, without the control characters that a terminal would obey.
pub fn printable(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

pub fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    Some(values.get(values.len() / 2)?.midpoint(values[(values.len() - 1) / 2]))
}

/// Three digits, with no zeros after the last that counts.
pub fn plain(number: f64) -> String {
    let decimals = [100.0, 10.0].iter().filter(|&&limit| number.abs() < limit).count();
    let text = format!("{:.decimals$}", number + 0.0);
    if decimals == 0 { text } else { text.trim_end_matches('0').trim_end_matches('.').to_owned() }
}

/// In the largest of `units`, each a thousand times the last, of which there is at least one.
fn scaled(number: f64, units: &[&str]) -> String {
    let power =
        (1..units.len()).take_while(|&power| number.abs() >= 0.9995 * 1e3f64.powi(power as i32)).count();
    if number == 0.0 { "0".into() } else { plain(number / 1e3f64.powi(power as i32)) + units[power] }
}

pub fn seconds(seconds: f64) -> String {
    scaled(seconds * 1e6, &[" µs", " ms", " s"])
}

pub fn bytes(bytes: f64) -> String {
    scaled(bytes, &[" B", " kB", " MB", " GB", " TB"])
}

pub fn count(count: f64) -> String {
    scaled(count, &["", "k", "M", " billion"])
}

pub fn speed(bytes_a_second: f64) -> String {
    scaled(bytes_a_second * 8.0, &[" bit/s", " kbit/s", " Mbit/s", " Gbit/s"])
}

/// Such as "1 rank" or "2,048 ranks".
pub fn some(count: usize, noun: &str) -> String {
    let digits = count.to_string();
    let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
    format!("{} {noun}{}", groups.join(","), if count == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_have_three_digits_and_the_unit_that_suits_them() {
        assert_eq!(
            [0.0, 0.012345, -0.5, 0.9999, 1200.0].map(seconds),
            ["0", "12.3 ms", "-500 ms", "1 s", "1200 s"]
        );
        assert_eq!([bytes(100.0), count(2e9), some(2048, "rank")], ["100 B", "2 billion", "2,048 ranks"]);
    }
}

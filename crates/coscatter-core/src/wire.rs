//! The version of everything that ranks say to each other. Builds that differ in it refuse each other's handshakes.

/// Raise it with any change to the bytes of a message, or to what they mean.
pub const VERSION: u8 = 17;

/// Each crate's digests of sample messages, which its tests keep up to date. The handshake covers these too.
pub const DIGESTS: [&str; 4] = [
    coscatter_channel::WIRE_DIGESTS,
    coscatter_control::WIRE_DIGESTS,
    coscatter_data::WIRE_DIGESTS,
    include_str!("../wire-digests.txt"),
];

#[test]
fn the_version_is_that_of_the_wires_digests() {
    coscatter_pins::check_line("version", &VERSION.to_string());
}

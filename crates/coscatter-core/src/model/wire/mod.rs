//! The version of everything that ranks say to each other. Builds that differ in it refuse each other's handshakes.

#[cfg(test)]
pub(crate) mod samples;

/// Raise it with any change to the bytes of a message, or to what they mean.
pub const VERSION: u8 = 14;

/// A digest of sample messages of each kind, which tests keep up to date. The handshake covers these too.
pub const DIGESTS: &str = include_str!("digests.txt");

/// Adds a test that holds the messages of these types, with all that they contain, to their line in [`DIGESTS`].
#[cfg(test)]
macro_rules! pin {
    ($name:ident: $($message:ty),+) => {
        #[test]
        fn messages_match_the_wires_digest() {
            let mut samples = $crate::model::wire::samples::Samples::default();
            $(samples.add::<$message>();)+
            samples.check(stringify!($name));
        }
    };
}
#[cfg(test)]
pub(crate) use pin;

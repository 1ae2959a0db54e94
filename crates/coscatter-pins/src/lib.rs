//! Makes sample messages of any type by feeding its `Deserialize`, so that a new variant or field needs no new sample.

use coscatter_base::codec::encode;
use coscatter_base::mix;
use serde::Serialize;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

const SAMPLES_A_TYPE: usize = 2000;
const RENEW: &str = "RENEW_WIRE_DIGESTS";

type Names = &'static [&'static str];

/// Sample messages, drawn in a fixed order.
#[derive(Default)]
pub struct Samples {
    /// The samples' bytes, and the names and types of their fields: two may change places and leave the bytes alike.
    pub bytes: Vec<u8>,
    draws: u64,
    /// How often each enum was asked for. Its variants take turns.
    turns: BTreeMap<Names, usize>,
}

impl Samples {
    /// Draws samples of `T`.
    pub fn add<T: Serialize + DeserializeOwned>(&mut self) {
        for _ in 0..SAMPLES_A_TYPE {
            let sample = T::deserialize(&mut *self).expect("a message takes any small numbers");
            self.bytes.extend(encode(&sample));
        }
    }

    /// Holds their digest to the line `name`.
    pub fn check(&self, name: &str) {
        // No CRC, which is the same for all samples that end in their own, as a frame's header does.
        let digest = self.bytes.iter().fold(0, |digest, &byte| mix(digest ^ u64::from(byte)).wrapping_add(1));
        check_line(name, &format!("{:08x}", digest as u32));
    }

    fn draw(&mut self, what: &str, below: u64) -> u64 {
        self.bytes.extend(what.bytes());
        self.draws += 1;
        mix(self.draws) % below
    }
}

/// Holds the line `name` of the tested crate's `wire-digests.txt` to `value`, or renews it.
pub fn check_line(name: &str, value: &str) {
    let folder = std::env::var("CARGO_MANIFEST_DIR").expect("Cargo runs the tests");
    let path = Path::new(&folder).join("wire-digests.txt");
    // Tests renew their lines side by side, as threads or as processes.
    let lock = File::open(&path).unwrap();
    lock.lock().unwrap();
    let (old, line) = (std::fs::read_to_string(&path).unwrap(), format!("{name} {value}"));
    if std::env::var_os(RENEW).is_none() {
        return assert!(
            old.lines().any(|known| known == line),
            "the wire has changed ({name}), so this build cannot talk to earlier ones. Raise VERSION in \
             coscatter-core/src/wire.rs, unless that was done since the last release. Then run \
             `{RENEW}=1 cargo test --workspace --lib wires_digest`, and commit wire-digests.txt."
        );
    }
    // This drops the marks of a merge conflict too.
    let is_kept =
        |known: &&str| known.starts_with(char::is_alphabetic) && known.split(' ').next() != Some(name);
    let mut lines: Vec<&str> = old.lines().filter(is_kept).chain([line.as_str()]).collect();
    lines.sort();
    std::fs::write(&path, lines.join("\n") + "\n").unwrap();
}

/// Adds a test that holds the messages of these types, with all that they contain, to their line of digests.
#[macro_export]
macro_rules! pin {
    ($name:ident: $($message:ty),+) => {
        #[test]
        fn messages_match_the_wires_digest() {
            let mut samples = $crate::Samples::default();
            $(samples.add::<$message>();)+
            samples.check(stringify!($name));
        }
    };
}

macro_rules! numbers {
    ($($method:ident $visit:ident $number:ty),+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit((1 + self.draw(stringify!($number), 200)) as $number)
        }
    )+};
}

impl<'de> Deserializer<'de> for &mut Samples {
    type Error = Error;

    numbers!(deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32);
    numbers!(deserialize_i8 visit_i8 i8, deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32);
    numbers!(deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128, deserialize_f32 visit_f32 f32);
    numbers!(deserialize_i64 visit_i64 i64, deserialize_i128 visit_i128 i128, deserialize_f64 visit_f64 f64);
    serde::forward_to_deserialize_any!(char str string bytes byte_buf identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    /// Text and bytes.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(["a", "b"][self.draw("text", 2) as usize])
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.draw("bool", 2) == 1)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.draw("option", 4) == 0 { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.draw("list", 3) as usize, self))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items(self.draw("map", 3) as usize, self))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(len, self))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(len, self))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.bytes.extend(fields.join(" ").bytes());
        visitor.visit_seq(Items(fields.len(), self))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.bytes.extend(variants.join(" ").bytes());
        let turn = self.turns.entry(variants).or_default();
        *turn += 1;
        visitor.visit_enum(Variant((*turn % variants.len()) as u32, self))
    }
}

/// So many more items of a list, a map or a record.
struct Items<'a>(usize, &'a mut Samples);

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.0.checked_sub(1) else { return Ok(None) };
        self.0 = left;
        seed.deserialize(&mut *self.1).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.1)
    }
}

/// The variant with this number.
struct Variant<'a>(u32, &'a mut Samples);

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.0))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.1)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.1.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.1.deserialize_struct("", fields, visitor)
    }
}

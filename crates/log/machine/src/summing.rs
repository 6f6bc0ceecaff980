//! The serializer behind [`checksum`](crate::checked::checksum). It sums a value's fields a word at a
//! time, which is several times quicker than encoding them and hashing the bytes.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::FixedState;
use serde::{Serialize, Serializer, ser};

type Result<T = ()> = postcard::Result<T>;

/// Invariant: a tuple or a struct adds nothing but its fields, so a sum can go on where another ended.
pub struct Summing(pub u64);

impl Summing {
    /// Each step is a bijection, so a change to one word always changes the sum.
    #[inline]
    fn add(&mut self, word: u64) -> &mut Self {
        self.0 = (!self.0 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        self
    }
}

/// For paths and commands, this takes a fifth of the instructions that XXH3 does.
#[inline]
fn hash(bytes: &[u8]) -> u64 {
    let mut hasher = FixedState::default().build_hasher();
    hasher.write(bytes);
    hasher.finish()
}

/// Implements methods that each add one word.
macro_rules! add_word {
    ($($method:ident($($argument:tt: $type:ty),*) => $word:expr;)*) => {$(
        #[inline]
        fn $method(self, $($argument: $type),*) -> Result {
            self.add($word);
            Ok(())
        }
    )*};
}

impl Serializer for &mut Summing {
    type Ok = ();
    type Error = postcard::Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    add_word! {
        serialize_bool(value: bool) => value.into();
        serialize_u8(value: u8) => value.into();
        serialize_u16(value: u16) => value.into();
        serialize_u32(value: u32) => value.into();
        serialize_u64(value: u64) => value;
        serialize_u128(value: u128) => hash(&value.to_le_bytes());
        serialize_i8(value: i8) => value as u64;
        serialize_i16(value: i16) => value as u64;
        serialize_i32(value: i32) => value as u64;
        serialize_i64(value: i64) => value as u64;
        serialize_i128(value: i128) => hash(&value.to_le_bytes());
        serialize_f32(value: f32) => value.to_bits().into();
        serialize_f64(value: f64) => value.to_bits();
        serialize_char(value: char) => value.into();
        serialize_str(text: &str) => hash(text.as_bytes());
        serialize_bytes(bytes: &[u8]) => hash(bytes);
        serialize_none() => 0;
        serialize_unit() => 0;
        serialize_unit_struct(_: &str) => 0;
        serialize_unit_variant(_: &str, variant: u32, _: &str) => variant.into();
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        value.serialize(self.add(1))
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        variant: u32,
        _: &str,
        value: &T,
    ) -> Result {
        value.serialize(self.add(variant.into()))
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Self> {
        Ok(self.add(length.unwrap_or(0) as u64))
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Self> {
        self.serialize_seq(length)
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_struct(self, _: &str, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_tuple_variant(self, _: &str, variant: u32, _: &str, _: usize) -> Result<Self> {
        Ok(self.add(variant.into()))
    }

    #[inline]
    fn serialize_struct_variant(self, _: &str, variant: u32, _: &str, _: usize) -> Result<Self> {
        Ok(self.add(variant.into()))
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Implements traits whose methods each add one part of a compound value.
macro_rules! add_parts {
    ($($trait:ident: $($method:ident($($name:ty)?)),+;)*) => {$(
        impl ser::$trait for &mut Summing {
            type Ok = ();
            type Error = postcard::Error;

            $(
                #[inline]
                fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? part: &T) -> Result {
                    part.serialize(&mut **self)
                }
            )+

            #[inline]
            fn end(self) -> Result {
                Ok(())
            }
        }
    )*};
}

add_parts! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(&str);
    SerializeStructVariant: serialize_field(&str);
}

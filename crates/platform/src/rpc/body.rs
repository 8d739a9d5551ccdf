//! Decoding what a peer sent, however deeply it is nested.

use epochal_compat::DecodeError;
use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;

/// A quarter of a worker thread's stack.
const MAX_STACK_BYTES: usize = 512 << 10;

/// Decodes a frame's body, or says why it cannot.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    let read = |value| {
        let source = ShallowSlice { slice: Slice::new(value), stack_start: stack_position() };
        let mut decoder = postcard::Deserializer::from_flavor(source);
        Ok((T::deserialize(&mut decoder)?, decoder.finalize()?))
    };
    let cause = match epochal_compat::decode_with(body, read) {
        Ok((value, [])) => return Ok(value),
        Ok((_, rest)) => format!("{} bytes are left over", rest.len()),
        Err(DecodeError::Malformed(TOO_DEEP)) => "it is nested too deeply".to_string(),
        Err(error) => error.to_string(),
    };
    Err(format!("a {} cannot be decoded: {cause}", std::any::type_name::<T>()))
}

/// Postcard's errors are a closed set. It uses this one only when encoding.
const TOO_DEEP: postcard::Error = postcard::Error::SerializeBufferFull;

/// Postcard has no limit on recursion. But every level of a recursive type reads a tag or a length, so the source of
/// the bytes can watch the stack on its behalf.
struct ShallowSlice<'a> {
    slice: Slice<'a>,
    stack_start: usize,
}

#[inline(always)]
fn stack_position() -> usize {
    let marker = 0u8;
    (&raw const marker).addr()
}

impl<'a> Flavor<'a> for ShallowSlice<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        if stack_position().abs_diff(self.stack_start) > MAX_STACK_BYTES { Err(TOO_DEEP) } else { self.slice.pop() }
    }

    fn size_hint(&self) -> Option<usize> {
        self.slice.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.slice.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.slice.finalize()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, serde::Deserialize)]
    struct Tree(Vec<Tree>);

    fn nested(depth: usize) -> Result<Tree, String> {
        decode(&[vec![1; depth], vec![0]].concat())
    }

    #[test]
    fn endless_nesting_is_an_error_and_not_a_stack_overflow() {
        assert_eq!(nested(200).unwrap().0.len(), 1);
        assert!(nested(10_000_000).unwrap_err().contains("nested too deeply"));
    }

    #[test]
    fn a_body_is_exactly_one_value() {
        assert_eq!(decode(&[7]), Ok(7u8));
        assert!(decode::<u8>(&[]).is_err() && decode::<u8>(&[7, 7]).is_err());
    }
}

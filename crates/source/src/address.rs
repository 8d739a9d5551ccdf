//! IP addresses, which are keywords: one in the usual spelling, and one that sorts as the address does.
use crate::excerpt;
use crate::mapping::invalid;
use epochal_model::{Error, Field, Variety};
use std::net::{IpAddr, Ipv6Addr};
use std::ops::RangeInclusive;

/// The last part of the name of the multi-field that is a [`Variety::IpOrder`].
pub const ADDRESS_ORDER: &str = "_order";

/// What a field holds for a text, if it is one of addresses.
#[inline]
pub(crate) fn keyword(field: &Field, text: &str) -> Option<Result<String, Error>> {
    match field.variety()? {
        Variety::Ip => Some(parse(text).map(|address| address.to_canonical().to_string())),
        Variety::IpOrder => Some(address_in_order(text)),
        _ => None,
    }
}

/// The keyword of a [`Variety::IpOrder`] for an address.
pub fn address_in_order(text: &str) -> Result<String, Error> {
    parse(text).map(|address| in_order(address.to_bits()))
}

/// The usual spelling of such a keyword.
pub fn spell_address(keyword: &str) -> String {
    u128::from_str_radix(keyword, 16)
        .map_or_else(|_| keyword.into(), |bits| Ipv6Addr::from(bits).to_canonical().to_string())
}

/// The keywords of a [`Variety::IpOrder`] that lie in a network such as `10.0.0.0/8`, or are one address.
pub fn address_range(text: &str) -> Result<RangeInclusive<String>, Error> {
    let (address, prefix) = text.split_once('/').map_or((text, None), |(address, prefix)| (address, Some(prefix)));
    let bits: u32 = if address.contains(':') { 128 } else { 32 };
    let free = prefix.map_or(Some(0), |prefix| bits.checked_sub(prefix.parse().ok()?));
    let free = free.ok_or_else(|| invalid(format!("[{}] has an illegal prefix length", excerpt(text))))?;
    let (address, mask) = (parse(address)?.to_bits(), u128::MAX.checked_shl(free).unwrap_or(0));
    Ok(in_order(address & mask)..=in_order(address | !mask))
}

fn parse(text: &str) -> Result<Ipv6Addr, Error> {
    match text.parse() {
        Ok(IpAddr::V4(address)) => Ok(address.to_ipv6_mapped()),
        Ok(IpAddr::V6(address)) => Ok(address),
        Err(_) => Err(invalid(format!("[{}] is not an IP string literal", excerpt(text)))),
    }
}

fn in_order(bits: u128) -> String {
    format!("{bits:032x}")
}

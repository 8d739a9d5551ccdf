//! Escapes the characters of a URL that OpenSearch takes and hyper refuses, as in `curl 'localhost:9200/_search?q=price:>5'`.
//!
//! No byte of a body may change, so it has to know where each request begins. It follows lengths and chunks, and leaves the
//! rest of a connection alone after anything that it is not sure of.

const REFUSED: &[u8] = b"\"<>`";
/// Any `Content-Length` is shorter, with its name.
const MAX_KEPT_BYTES: usize = 48;

/// Where a connection's next byte belongs.
#[derive(Clone, Copy, Default)]
enum Place {
    #[default]
    BetweenRequests,
    FirstLine,
    /// With the length of the body, as far as that is known.
    Headers(Length),
    /// With how much of it is left.
    Body(usize),
    ChunkSize,
    /// With how much is left of it and of the line break after it.
    Chunk(usize),
    Trailers,
    Unknown,
}

#[derive(Clone, Copy, PartialEq)]
enum Length {
    Bytes(usize),
    Chunked,
}

#[derive(Default)]
pub struct Escaper {
    place: Place,
    /// The beginning of the header, or of the chunk's size, that is being read.
    header: Vec<u8>,
}

impl Escaper {
    /// What is to take the place of a connection's next bytes, unless they can stay.
    pub fn escape(&mut self, bytes: &[u8]) -> Option<Vec<u8>> {
        let (mut escaped, mut rest) = (None::<Vec<u8>>, bytes);
        while !rest.is_empty() {
            let (length, is_of_first_line) = self.advance(rest);
            let part = &rest[..length];
            if is_of_first_line && part.iter().any(|byte| REFUSED.contains(byte)) {
                let escaped = escaped.get_or_insert_with(|| bytes[..bytes.len() - rest.len()].into());
                for &byte in part {
                    match REFUSED.contains(&byte) {
                        true => escaped.extend(format!("%{byte:02X}").bytes()),
                        false => escaped.push(byte),
                    }
                }
            } else if let Some(escaped) = &mut escaped {
                escaped.extend(part);
            }
            rest = &rest[length..];
        }
        escaped
    }

    /// Passes at most one line or one body. Tells how many bytes that were, and whether they are of a request's first line.
    fn advance(&mut self, bytes: &[u8]) -> (usize, bool) {
        let line = || &bytes[..memchr::memchr(b'\n', bytes).map_or(bytes.len(), |end| end + 1)];
        match self.place {
            Place::Unknown => (bytes.len(), false),
            Place::Body(left) => {
                self.place = if left > bytes.len() { Place::Body(left - bytes.len()) } else { Place::BetweenRequests };
                (left.min(bytes.len()), false)
            }
            Place::Chunk(left) => {
                self.place = if left > bytes.len() { Place::Chunk(left - bytes.len()) } else { Place::ChunkSize };
                (left.min(bytes.len()), false)
            }
            Place::BetweenRequests if matches!(bytes[0], b'\r' | b'\n') => (1, false),
            Place::BetweenRequests | Place::FirstLine => {
                let line = line();
                self.place = if line.ends_with(b"\n") { Place::Headers(Length::Bytes(0)) } else { Place::FirstLine };
                (line.len(), true)
            }
            Place::Headers(_) | Place::ChunkSize | Place::Trailers => {
                let line = line();
                self.header.extend(line.iter().take(MAX_KEPT_BYTES - self.header.len()).map(u8::to_ascii_lowercase));
                if line.ends_with(b"\n") {
                    let next = match self.place {
                        Place::Headers(length) => after_header(&self.header, length),
                        Place::ChunkSize => after_chunk_size(&self.header),
                        _ if self.header == b"\r\n" => Some(Place::BetweenRequests),
                        // Parsers disagree on a bare line feed here.
                        _ => self
                            .header
                            .strip_suffix(b"\n")
                            .is_none_or(|it| it.ends_with(b"\r"))
                            .then_some(Place::Trailers),
                    };
                    self.place = next.unwrap_or(Place::Unknown);
                    self.header.clear();
                }
                (line.len(), false)
            }
        }
    }
}

/// hyper ends a connection whose request has two different lengths, or one that is no number.
fn after_header(header: &[u8], length: Length) -> Option<Place> {
    let whole = |value| Some(str::from_utf8(<[u8]>::strip_suffix(value, b"\n")?).ok()?.trim());
    if let Some(value) = header.strip_prefix(b"content-length:").filter(|_| length != Length::Chunked) {
        return Some(Place::Headers(Length::Bytes(whole(value)?.parse().ok()?)));
    }
    if let Some(value) = header.strip_prefix(b"transfer-encoding:") {
        return (whole(value)? == "chunked").then_some(Place::Headers(Length::Chunked));
    }
    Some(match (header, length) {
        (b"\r\n" | b"\n", Length::Bytes(length)) => Place::Body(length),
        (b"\r\n" | b"\n", Length::Chunked) => Place::ChunkSize,
        _ => Place::Headers(length),
    })
}

fn after_chunk_size(line: &[u8]) -> Option<Place> {
    let digits = &line[..line.iter().position(|byte| !byte.is_ascii_hexdigit())?];
    match usize::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()? {
        0 => Some(Place::Trailers),
        size => size.checked_add(b"\r\n".len()).map(Place::Chunk),
    }
}

#[test]
fn only_urls_are_escaped_however_the_bytes_are_cut_up() {
    let body = "\r\n\r\nGET /> HTTP/1.1\r\n\r\n";
    let requests = |sign: &str| {
        format!(
            "PUT /{sign} HTTP/1.1\r\nA: >\r\nContent-LENGTH: {}\r\n\r\n{body}\r\nGET /?q={sign} HTTP/1.1\n\n\
             PUT /{sign} HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n17\r\n{body}\r\n\
             1A ;a=>\r\n{body}>>>\r\n0\r\nTrailer: >\r\n\r\nGET /{sign} HTTP/1.1\r\n\r\n\
             PUT /{sign} HTTP/1.1\r\nTransfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n17\r\n{body}\r\n0\r\n\r\n\
             PUT /{sign} HTTP/1.1\r\nTransfer-Encoding: gzip, chunked\r\n\r\n17\r\n{body}",
            body.len()
        )
    };
    for size in 1..=requests(">").len() {
        let (sent, mut escaper) = (requests(">"), Escaper::default());
        let read = sent.as_bytes().chunks(size).flat_map(|bytes| escaper.escape(bytes).unwrap_or(bytes.into()));
        assert_eq!(String::from_utf8(read.collect()).unwrap(), requests("%3E"), "{size}");
    }
}

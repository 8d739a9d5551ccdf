//! The programs whose files need more than the rules of CSV or JSON, and what each of them writes.
//!
//! None is ever chosen for the user. A file that shows signs of one is refused until `--dialect` names it, or `plain`.

use clap::ValueEnum;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Dialect {
    /// Backslashes, NULL and keys such as $date are taken as they are
    Plain,
    /// PostgreSQL's COPY as text, with \n for a line break and \N for no value
    #[value(alias = "postgresql")]
    Postgres,
    /// PostgreSQL's COPY as CSV
    PostgresCsv,
    /// MySQL's or MariaDB's INTO OUTFILE, without quotes
    Mysql,
    /// The same with ENCLOSED BY '"', and other CSV that has such escapes
    MysqlCsv,
    /// The output of mysql --batch, with NULL for no value
    MysqlBatch,
    /// CSV with \" and \\ inside quotes, as from Spark, or from COPY with ESCAPE '\'
    Backslash,
    /// PHP's fputcsv, which does not double a quote that follows a backslash of the text
    Php,
    /// The extended JSON or the CSV of mongoexport
    #[value(alias = "mongoexport")]
    Mongodb,
}

impl Dialect {
    /// Whether every backslash begins an escape, outside quotes too.
    pub fn has_escapes(self) -> bool {
        matches!(self, Dialect::Postgres | Dialect::Mysql | Dialect::MysqlCsv | Dialect::MysqlBatch)
    }

    pub fn has_quotes(self) -> bool {
        !matches!(self, Dialect::Postgres | Dialect::Mysql | Dialect::MysqlBatch)
    }

    /// Whether a quote after a backslash leaves its cell open.
    pub fn escapes_quotes(self) -> bool {
        self.has_escapes() || matches!(self, Dialect::Backslash | Dialect::Php)
    }

    /// What it writes, without quotes, for no value.
    pub fn nulls(self) -> &'static [&'static [u8]] {
        match self {
            Dialect::Postgres | Dialect::Mysql => &[br"\N"],
            Dialect::MysqlCsv => &[br"\N", b"NULL"],
            Dialect::MysqlBatch => &[b"NULL"],
            _ => &[],
        }
    }

    /// Whether it writes its numbers with a decimal point, and never groups their digits.
    pub fn is_of_a_database(self) -> bool {
        !matches!(self, Dialect::Plain | Dialect::Backslash | Dialect::Php)
    }

    /// Whether its booleans are `t` and `f`.
    pub fn abbreviates_booleans(self) -> bool {
        matches!(self, Dialect::Postgres | Dialect::PostgresCsv)
    }
}

impl fmt::Display for Dialect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "--dialect {}", self.to_possible_value().expect("none is hidden").get_name())
    }
}

/// The byte that a database means by a backslash and this one. A table's separator and its quotes stand for themselves too.
pub fn unescape(byte: u8) -> Option<u8> {
    Some(match byte {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'v' => 0x0b,
        b'f' => 0x0c,
        b'0' => 0,
        b'\\' | b'\n' | b'\r' | b'\t' => byte,
        _ => return None,
    })
}

/// Whether a text begins as `C:\new` does. A database would have doubled that backslash.
pub fn begins_with_drive(text: &[u8]) -> bool {
    matches!(text, [letter, b':', b'\\', next, ..] if letter.is_ascii_alphabetic() && next.is_ascii_alphanumeric())
}

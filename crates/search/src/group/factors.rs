//! How high the factor of some score functions can be in one part, and for which values of a column.
//!
//! A boost by popularity has no bound of its own, but the values in a part have. Beyond that, a posting's code tells its
//! value to within a 255th of the part's rows. So the threshold, over the best score that the words can give, is a least
//! factor, and that is a range of codes.

use crate::functions::Functions;
use epochal_model::ColumnId;
use epochal_store::{Bounds, Interval, Part};

/// A list of fewer postings does not repay working out the factor of every code.
const MIN_POSTINGS_FOR_CODES: usize = 512;

pub struct FactorBounds {
    pub functions: Functions,
    /// That of the part.
    pub highest: f64,
    /// The column that tells most of the factor, and the highest factor for each of its codes.
    telling: Option<(ColumnId, Vec<(Bounds, f64)>)>,
}

/// The values that a part's rows have in a column.
pub fn bounds_in(part: Part, column: ColumnId) -> Bounds {
    part.numbers(column).map_or(NO_VALUE, |numbers| numbers.bounds())
}

const NO_VALUE: Bounds = Bounds { min: i64::MAX, max: i64::MIN, missing: true };

impl FactorBounds {
    pub fn new(functions: Functions) -> FactorBounds {
        FactorBounds { highest: functions.highest, functions, telling: None }
    }

    /// Turns to a part in which the driver has so many postings.
    pub fn enter(&mut self, part: Part, postings: usize) {
        self.highest = self.functions.bound(&|column| bounds_in(part, column));
        let mut columns: Vec<ColumnId> = Vec::new();
        for column in self.functions.bounding_columns().filter(|_| postings >= MIN_POSTINGS_FOR_CODES) {
            // Each has every function worked out for every code.
            if columns.len() < 3 && !columns.contains(&column) {
                columns.push(column);
            }
        }
        let mean = |codes: &[(Bounds, f64)]| codes.iter().map(|(_, factor)| factor).sum::<f64>() / codes.len() as f64;
        let each = columns.into_iter().filter_map(|column| Some((column, self.by_code(part, column)?)));
        self.telling = each.min_by(|a, b| mean(&a.1).total_cmp(&mean(&b.1)));
    }

    fn by_code(&self, part: Part, column: ColumnId) -> Option<Vec<(Bounds, f64)>> {
        let numbers = part.numbers(column)?;
        let decode = numbers.decoder()?;
        let all = numbers.bounds();
        let mut codes = Vec::from_iter(all.missing.then_some(NO_VALUE));
        for values in (1..).map_while(decode) {
            codes.push(Bounds { min: *values.start(), max: *values.end(), missing: false });
            if *values.end() >= all.max {
                break;
            }
        }
        let bound = |code| self.functions.bound(&|other| if other == column { code } else { bounds_in(part, other) });
        Some(codes.into_iter().map(|code| (code, bound(code))).collect())
    }

    /// A column, and the values in it outside which no factor is high enough.
    pub fn interval(&self, is_enough: impl Fn(f64) -> bool) -> Option<(ColumnId, Interval)> {
        let (column, codes) = self.telling.as_ref()?;
        let is_wanted = |(code, factor): &&(Bounds, f64)| !code.missing && is_enough(*factor);
        let min = codes.iter().find(is_wanted).map_or(i64::MAX, |(code, _)| code.min);
        let max = codes.iter().rfind(is_wanted).map_or(i64::MIN, |(code, _)| code.max);
        let or_missing = codes.first().is_some_and(|(code, factor)| code.missing && is_enough(*factor));
        Some((*column, Interval { values: min..=max, or_missing }))
    }
}

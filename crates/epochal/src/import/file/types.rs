//! Chooses each field's type, and how its values are read, or says what is in doubt.
//!
//! The index's mapping comes first, then `--type`, then a dynamic template, and last what the values look like.

use super::FileOptions;
use super::cell::Conversion;
use super::date::DateOrder;
use super::dialect::Dialect;
use super::mapping::{Mapping, Slot, Type, copied_to};
use super::number::{DecimalMark, is_currency};
use super::options::for_shell;
use super::profile::{Dates, Numbers, Profile};
use super::table::Spaces;
use anyhow::{Result, bail, ensure};
use serde_json::Value;

/// What a file holds.
#[derive(Default)]
pub struct Contents {
    pub fields: Vec<(String, Profile)>,
    /// Set for a table. Documents of JSON are sent as they are, so their values cannot be respelled.
    pub delimiter: Option<u8>,
    pub spaces: Spaces,
    /// What a person should know about how the file as a whole is read.
    pub notes: Vec<String>,
}

pub struct Choice {
    pub name: String,
    /// As the mapping calls it.
    pub type_name: String,
    /// Set if the field must be mapped before any document comes.
    pub to_map: Option<Type>,
    pub conversion: Conversion,
    /// The fields in its `copy_to`.
    pub copied_to: Vec<String>,
    /// The type of number that holds its values as they are sent, or else text.
    pub sent_as: Type,
    /// What a person should know about how it is read.
    pub remarks: Vec<String>,
}

impl Choice {
    fn new(name: &str, kind: Type, conversion: Conversion) -> Choice {
        let (copied_to, remarks) = Default::default();
        Choice {
            name: name.into(),
            type_name: kind.to_string(),
            to_map: None,
            conversion,
            copied_to,
            sent_as: Type::Text,
            remarks,
        }
    }
}

/// Leaves out the fields that have no value at all. The error has a line for each field that is in doubt.
pub fn choose(contents: &Contents, mapping: &Mapping, options: &FileOptions) -> Result<Vec<Choice>> {
    for (name, _) in &options.types {
        ensure!(contents.fields.iter().any(|it| it.0 == *name), "--type names [{name}], which the file does not have");
    }
    let profiles = || contents.fields.iter().map(|(_, profile)| profile);
    let proves_mark = |reading: usize, it: &Numbers| {
        let may_be_lists =
            if contents.delimiter == Some(b';') { it.lists.are_likely() } else { it.lists.are_possible() };
        it.proof.any() && !it.others.any() && !(reading == DecimalMark::Comma as usize && may_be_lists)
    };
    let proves_order = |it: &Dates| it.proof.any() && !it.others.any();
    let may_be_numbers = || contents.fields.iter().filter(|(name, _)| !is_stored_as_text(name, mapping, options));
    let marks = [0, 1].map(|reading| may_be_numbers().any(|(_, it)| proves_mark(reading, &it.numbers[reading])));
    let orders = [0, 1].map(|reading| profiles().any(|it| proves_order(&it.dates[reading])));
    let has_dotted_dates = profiles().any(|it| it.dates.iter().any(|dates| 2 * dates.dotted > it.values));

    let (mut choices, mut doubts) = (Vec::new(), String::new());
    for (name, profile) in contents.fields.iter().filter(|(_, it)| it.values > 0 || it.missing.any()) {
        let field = Field::new(name, profile, contents.delimiter, marks, orders, has_dotted_dates, options);
        match field.choose(mapping).and_then(|choice| field.check_text(choice, contents.spaces)) {
            Ok(choice) => choices.push(choice),
            Err(doubt) => doubts += &format!("\n  [{name}] {doubt}"),
        }
    }
    ensure!(doubts.is_empty(), "these fields need a decision:{doubts}");
    // They come first, since mapping a field that is copied would map them too.
    for (name, kind) in super::copies::targets(&choices, mapping) {
        let own = choices.iter().position(|it| it.name == name).map(|place| choices.remove(place));
        let mut choice = own.unwrap_or_else(|| Choice::new(&name, kind, Conversion::Text));
        match mapping.template_for(&name, kind) {
            _ if options.types.iter().any(|it| it.0 == name) => {}
            Slot::Open => (choice.type_name, choice.to_map) = (kind.to_string(), Some(kind)),
            Slot::Mapped(definition) => {
                choice.type_name = definition["type"].as_str().unwrap_or("object").into();
                choice.to_map = Some(kind.nearest_dynamic());
            }
            Slot::Closed => choice.type_name = "no field".into(),
        }
        choices.insert(0, choice);
    }
    Ok(choices)
}

fn is_stored_as_text(name: &str, mapping: &Mapping, options: &FileOptions) -> bool {
    let kind = match mapping.slot(name) {
        Slot::Mapped(definition) => definition["type"].as_str().and_then(Type::like),
        _ => options.types.iter().rfind(|it| it.0 == name).map(|it| it.1),
    };
    matches!(kind, Some(Type::Text | Type::Keyword))
}

struct Field<'a> {
    name: &'a str,
    profile: &'a Profile,
    options: &'a FileOptions,
    is_json: bool,
    is_id: bool,
    /// By `--type`.
    wanted: Option<Type>,
    mark: DecimalMark,
    /// By [`DecimalMark`], whether an option or any field of the file speaks for it.
    marks: [bool; 2],
    /// Spreadsheets separate cells by semicolons where a comma comes before decimals.
    has_semicolons: bool,
    /// Most who write dates with dots also put dots between thousands.
    has_dotted_dates: bool,
    numbers: &'a Numbers,
    order: Option<DateOrder>,
    dates: &'a Dates,
    /// Those that index its values besides its own.
    other_types: &'a [Type],
    /// One of those is a keyword, and its own takes a number in quotes.
    keeps_zeros: bool,
}

impl<'a> Field<'a> {
    fn new(
        name: &'a str,
        profile: &'a Profile,
        delimiter: Option<u8>,
        marks: [bool; 2],
        orders: [bool; 2],
        has_dotted_dates: bool,
        options: &'a FileOptions,
    ) -> Field<'a> {
        let own_marks = profile.numbers.each_ref().map(|it| it.fitting.count);
        // Whatever its texts look like, a database writes its own numbers in one way.
        let is_a_databases = options.dialect.is_some_and(Dialect::is_of_a_database)
            && own_marks[DecimalMark::Point as usize] >= own_marks[DecimalMark::Comma as usize]
            && !profile.numbers[DecimalMark::Point as usize].grouped.any();
        let given = options.decimal.or(is_a_databases.then_some(DecimalMark::Point));
        let marks = given.map_or(marks, |mark| [mark == DecimalMark::Point, mark == DecimalMark::Comma]);
        let mark = options.decimal.or(likelier([DecimalMark::Point, DecimalMark::Comma], own_marks, marks));
        let mark = mark.unwrap_or(DecimalMark::Point);
        let own_orders = profile.dates.each_ref().map(|it| it.count);
        let order = options.date_order.or(likelier([DateOrder::Dmy, DateOrder::Mdy], own_orders, orders));
        Field {
            name,
            profile,
            options,
            is_json: delimiter.is_none(),
            is_id: name == "_id" || options.id_field.as_deref() == Some(name),
            wanted: options.types.iter().rfind(|it| it.0 == name).map(|it| it.1),
            mark,
            marks,
            has_semicolons: delimiter == Some(b';'),
            has_dotted_dates,
            numbers: &profile.numbers[mark as usize],
            order,
            dates: &profile.dates[order.map_or(0, |order| order as usize)],
            other_types: &[],
            keeps_zeros: false,
        }
    }

    fn choose(&self, mapping: &Mapping) -> Result<Choice> {
        let guess = || self.wanted.map_or_else(|| self.guess(), Ok);
        match mapping.slot(self.name) {
            Slot::Mapped(definition) => self.as_defined(mapping, definition, None),
            // Nothing searches it by a type of ours, so whatever is in doubt can stay as it is spelled.
            Slot::Closed => {
                let choice = guess().and_then(|kind| self.as_type(kind, false));
                let choice = choice.unwrap_or_else(|_| self.choice(Type::Text, Conversion::Text));
                Ok(Choice { type_name: "no field".into(), ..choice })
            }
            Slot::Open => {
                let template = |kind| mapping.template_for(self.name, kind);
                let is_settled = matches!(template(Type::Text), Slot::Mapped(_))
                    && [Type::Float, Type::Long, Type::Date].iter().all(|&it| template(it) == template(Type::Text));
                let kind =
                    guess().or_else(|doubt| if is_settled || self.is_id { Ok(Type::Text) } else { Err(doubt) })?;
                let are_slashed = self.dates.slashed == self.profile.values;
                match template(kind) {
                    Slot::Mapped(definition) => self.as_defined(mapping, definition, Some(kind.nearest_dynamic())),
                    Slot::Closed => self.as_type(kind, false),
                    // A cluster gives dates with slashes a format of their own.
                    Slot::Open
                        if self.is_json && kind == Type::Date && are_slashed && mapping.detects_usual_dates() =>
                    {
                        Ok(self.choice(kind, Conversion::Text))
                    }
                    Slot::Open => Ok(Choice { to_map: Some(kind), ..self.as_type(kind, false)? }),
                }
            }
        }
    }

    /// Fails if a column is stored as text, but has what may be a database's mark for no value.
    fn check_text(&self, mut choice: Choice, spaces: Spaces) -> Result<Choice> {
        let Profile { possible_nulls: nulls, possible_escapes: escapes, padded, blanks, .. } = self.profile;
        if !matches!(choice.conversion, Conversion::Text | Conversion::TextWithoutFractions) {
            return Ok(choice);
        }
        if nulls.any() && self.options.null.is_none() && self.options.dialect != Some(Dialect::Plain) {
            let mark = if nulls.to_string().contains("NULL") { "NULL" } else { r"'\N'" };
            bail!(
                "has {nulls}, which may stand for no value. Give --null {mark} if it does, or --null '' if it is text"
            );
        }
        if escapes.any() && self.options.dialect.is_none() {
            choice.remarks.push(format!("backslashes are part of the text, as in {escapes}"));
        }
        choice.remarks.extend(padded.any().then(|| match spaces {
            Spaces::Keep => format!("spaces stay around {}, such as {padded}; --spaces trim drops them", padded.count),
            Spaces::Trim => format!("without the spaces around {padded}, as in the header; --spaces keep keeps them"),
        }));
        choice.remarks.extend(blanks.any().then(|| format!("{} blank and left out, such as {blanks}", blanks.count)));
        Ok(choice)
    }

    /// For a field that the mapping or a template defines.
    fn as_defined(&self, mapping: &Mapping, definition: &Value, to_map: Option<Type>) -> Result<Choice> {
        let type_name = definition["type"].as_str().unwrap_or("object");
        let kind = Type::like(type_name);
        ensure!(
            self.wanted.is_none_or(|wanted| Some(wanted.nearest_dynamic()) == kind.map(Type::nearest_dynamic)),
            "has the type {type_name} in the index, which --type cannot change"
        );
        let choice = match kind {
            Some(Type::Date) if definition["format"].is_string() => self.choice(Type::Date, Conversion::OwnFormat),
            Some(kind) => {
                let others = mapping.others(definition);
                let other_types =
                    &Vec::from_iter(others.iter().filter_map(|other| Type::like(other["type"].as_str()?)));
                let keeps_zeros = other_types.contains(&Type::Keyword)
                    && mapping.new_targets_take_quotes(definition, kind)
                    && others.iter().chain([definition]).all(|it| mapping.takes_quotes(it));
                Field { other_types, keeps_zeros, ..*self }.as_type(kind, true)?
            }
            None if type_name == "knn_vector" => self.choice(Type::Text, Conversion::Vector),
            None => self.choice(Type::Text, Conversion::Text),
        };
        Ok(Choice { type_name: type_name.into(), to_map, copied_to: copied_to(definition), ..choice })
    }

    /// The type that the values themselves suggest.
    fn guess(&self) -> Result<Type> {
        let Field { profile, numbers, dates, .. } = self;
        let (kind, others) = match profile.values {
            0 => return Ok(Type::Text),
            _ if self.is_id && !self.is_json => return Ok(Type::Text),
            all if 2 * dates.count > all || dates.proof.any() && 2 * dates.count == all => (Type::Date, &dates.others),
            all if self.options.date_order.is_some() && profile.dates.iter().any(|it| 2 * it.count > all) => bail!(
                "has {}, which is no date by that --date-order. Give the other order or none, or {}",
                dates.others,
                self.option(Type::Text)
            ),
            // Whoever wrote the JSON put these in quotes. Prices are often quoted too, but they have decimals.
            all if profile.strings.count == all + profile.missing.count && !self.are_amounts() => {
                return Ok(Type::Text);
            }
            all if profile.short_booleans == all && !self.is_json => match self.options.dialect {
                Some(dialect) if dialect.abbreviates_booleans() => return Ok(Type::Boolean),
                None | Some(Dialect::Backslash) => bail!(
                    "has only t or f, such as {}, as PostgreSQL writes booleans. Give {} or {}{}",
                    profile.not_booleans,
                    self.option(Type::Boolean),
                    self.option(Type::Text),
                    if self.options.dialect.is_none() {
                        ", or --dialect postgres-csv for all such columns"
                    } else {
                        ""
                    }
                ),
                Some(_) => return Ok(Type::Text),
            },
            all if 2 * profile.booleans > all => (Type::Boolean, &profile.not_booleans),
            all if 2 * numbers.fitting.count + u64::from(self.are_amounts()) > all => match self.guess_number()? {
                Type::Text => return Ok(Type::Text),
                kind => (kind, &numbers.others),
            },
            _ => return Ok(Type::Text),
        };
        let (as_text, as_kind) = (self.option(Type::Text), self.option(kind));
        // Of JSON, only an empty string in a field of numbers is missing as it stands.
        let marks =
            if kind == Type::Date && !profile.missing.any() { &profile.empty_strings } else { &profile.missing };
        let others = if self.is_json && !others.any() { marks } else { others };
        let as_missing = if self.is_json { "" } else { "--missing with a word that stands for no value, " };
        ensure!(
            !others.any(),
            "looks like a {kind}, but has {others}. Give {as_missing}{as_kind} to leave out such documents, or {as_text}"
        );
        Ok(kind)
    }

    fn are_amounts(&self) -> bool {
        self.numbers.decimals.any() || is_currency(&self.numbers.unit)
    }

    fn type_of_numbers(&self) -> Type {
        match (self.numbers.beyond_float.any(), self.numbers.fractions.any()) {
            (true, true) => Type::Double,
            (false, _) if self.numbers.decimals.any() => Type::Float,
            _ => Type::Long,
        }
    }

    fn guess_number(&self) -> Result<Type> {
        let numbers @ Numbers { codes, with_unit, spaced, lists, odd_signs, names, .. } = self.numbers;
        let has_measures = with_unit.any() && !is_currency(&numbers.unit);
        let kind = self.type_of_numbers();
        let (as_text, as_number) =
            (self.option(Type::Text), self.option(if codes.any() { Type::Double } else { kind }));
        let has_skus = numbers.others.any() && !numbers.words.any();
        // Such as `16 GB` in every cell, or the house number `12a` in some.
        let has_labels = has_measures && (with_unit.count == numbers.fitting.count || numbers.unit.len() == 1);
        let has_addresses = 2 * numbers.addresses > numbers.fitting.count;
        if !self.are_amounts() && (codes.any() || has_skus || has_labels || has_addresses) {
            return Ok(Type::Text);
        }
        ensure!(!codes.any(), "has amounts, but {codes} looks like a code. Give {as_number} or {as_text}");
        ensure!(!has_measures, "has a unit: {with_unit}. Give {as_number} to drop it, or {as_text}");
        ensure!(
            !spaced.any() || self.are_amounts(),
            "has {spaced}, which may be a code. Give {as_number} or {as_text}"
        );
        ensure!(
            !(self.mark == DecimalMark::Comma && numbers.proof.any() && self.marks[0]),
            "has {}, but other fields have decimal points, so it may be a list. Give {as_number} or {as_text}",
            numbers.proof
        );
        let has_decimal_commas = self.has_semicolons || self.marks[DecimalMark::Comma as usize];
        let may_be_lists = if has_decimal_commas { lists.are_likely() } else { lists.are_possible() };
        ensure!(
            !(self.mark == DecimalMark::Comma && may_be_lists && !self.is_json),
            "has {}, which may be a number or a list. Give {as_number} or {as_text}",
            lists.all
        );
        ensure!(!odd_signs.any(), "has {odd_signs}, which may be negative. Give {as_number} if it is, or {as_text}");
        ensure!(
            self.is_json || !names.any() || 2 * names.count < with_unit.count,
            "has {names}, which may be money or a name. Give {as_number} if it is money, or {as_text}"
        );
        // Such as the sizes or the versions "7" and "7.10".
        let Profile { strings, values, .. } = self.profile;
        ensure!(
            strings.count < *values || numbers.decimals.count == *values,
            "has numbers in quotes, such as {strings}. Give {as_number} or {as_text}"
        );
        Ok(kind)
    }

    /// Fails if the values could be read in two ways as this type, or would lose by it.
    fn as_type(&self, kind: Type, is_defined: bool) -> Result<Choice> {
        let is_guessed = !is_defined && self.wanted.is_none();
        let takes_any_size = is_defined && matches!(kind, Type::Float | Type::Double);
        let rounded = self.profile.numbers.iter().map(|it| &it.rounded).find(|it| it.any());
        // Codes have no fractions.
        let rounded =
            rounded.or(Some(&self.numbers.perhaps_rounded).filter(|it| it.any() && !self.numbers.fractions.any()));
        if let Some(rounded) = rounded.filter(|_| self.wanted.is_none() && !takes_any_size && !self.is_json) {
            bail!(
                "has {rounded}, which is what a spreadsheet leaves of a long code. Export that column as text, or give \
                 {} to take it as it is",
                self.option(if is_defined { kind } else { Type::Text })
            );
        }
        let mut remarks = Vec::new();
        let conversion = match kind {
            Type::Text | Type::Keyword => {
                let Numbers { fitting, codes, .. } = self.numbers;
                if is_guessed && !self.is_id && 4 * fitting.count > self.profile.values {
                    remarks.push(match codes.any() {
                        true => format!("{codes} is a code, not a number"),
                        false => format!("even {fitting}; {} would read numbers", self.option(Type::Float)),
                    });
                }
                self.check_fractions_of_json(kind)?;
                if self.must_be_whole(kind) { Conversion::TextWithoutFractions } else { Conversion::Text }
            }
            Type::Boolean => Conversion::Boolean,
            Type::Date => self.as_date(is_guessed, &mut remarks)?,
            Type::Long | Type::Float | Type::Double => self.as_number(kind, is_guessed, &mut remarks)?,
        };
        let missing = &self.profile.missing;
        if missing.any() && !self.is_json && !matches!(kind, Type::Text | Type::Keyword) {
            remarks.push(format!("{} missing, such as {missing}", missing.count));
        }
        Ok(Choice { remarks, ..self.choice(kind, conversion) })
    }

    fn must_be_whole(&self, kind: Type) -> bool {
        (kind == Type::Long || self.other_types.contains(&Type::Long)) && !self.options.cut_fractions
    }

    fn check_fractions_of_json(&self, kind: Type) -> Result<()> {
        let fractions = &self.numbers.fractions;
        ensure!(
            !(self.is_json && self.must_be_whole(kind) && fractions.any()),
            "has a fraction, {fractions}, which its field of whole numbers would cut off. Create the index first, \
             with a float, or give --cut-fractions"
        );
        Ok(())
    }

    fn as_number(&self, kind: Type, is_guessed: bool, remarks: &mut Vec<String>) -> Result<Conversion> {
        let numbers @ Numbers { grouped, with_unit, with_other_unit, .. } = self.numbers;
        let as_text = self.option(Type::Text);
        if self.is_json {
            let with_comma = &self.profile.numbers[DecimalMark::Comma as usize].proof;
            if let Some(odd) = [with_unit, grouped, with_comma].into_iter().find(|it| it.any() && is_guessed) {
                bail!("has {odd}, and JSON is stored as it is. Write plain numbers, or give {as_text} for a new field");
            }
            self.check_fractions_of_json(kind)?;
            return Ok(Conversion::Text);
        }
        let is_proven = numbers.proof.any() || self.marks[self.mark as usize] && !self.marks[1 - self.mark as usize];
        let may_have_commas = self.has_semicolons
            || self.has_dotted_dates
            || is_currency(&numbers.unit)
            || self.marks[DecimalMark::Comma as usize];
        let if_commas = &self.profile.numbers[DecimalMark::Comma as usize].grouped;
        let twofold = if grouped.any() || !may_have_commas { grouped } else { if_commas };
        ensure!(
            is_proven || !twofold.any(),
            "has {twofold}, which may have decimals or thousands. Give --decimal point or --decimal comma, or {as_text}"
        );
        ensure!(
            !grouped.any() || self.are_thousands(kind, is_guessed),
            "has {grouped}, which may have thousands, or else be {}. Give --decimal {} if it has thousands, or {as_text}",
            if self.mark == DecimalMark::Point { "a list" } else { "written with a decimal point" },
            if self.mark == DecimalMark::Point { "point" } else { "comma" }
        );
        ensure!(
            !(is_currency(&numbers.unit) || self.wanted.is_some()) || !with_other_unit.any(),
            "has both {with_unit} and {with_other_unit}. Give the unit a column of its own, or give {as_text}"
        );
        let unit = if is_currency(&numbers.unit) || self.wanted.is_some() { &numbers.unit } else { "" };
        remarks.extend((self.mark == DecimalMark::Comma && numbers.decimals.any()).then(|| "decimal comma".into()));
        if is_guessed && numbers.serials == numbers.fitting.count && unit.is_empty() {
            remarks.push("if these are a spreadsheet's numbers for days, export them as dates".into());
        }
        let codes = &numbers.codes;
        remarks
            .extend((self.keeps_zeros && codes.any()).then(|| format!("leading zeros stay, in quotes, as in {codes}")));
        remarks.extend(grouped.any().then(|| format!("{grouped} has thousands")));
        remarks.extend(numbers.odd_signs.any().then(|| format!("{} is negative", numbers.odd_signs)));
        remarks.extend(numbers.guarded.any().then(|| format!("without the apostrophe of {}", numbers.guarded)));
        remarks.extend((!unit.is_empty()).then(|| format!("without its {unit}")));
        Ok(Conversion::Number {
            mark: self.mark,
            unit: unit.into(),
            must_be_whole: self.must_be_whole(kind),
            keeps_spelling: self.is_id,
            keeps_zeros: self.keeps_zeros,
        })
    }

    /// Whether what separates its digits in threes may be dropped. The decimal mark of other fields does not prove that, since
    /// lists have commas in any language, and coordinates have points.
    fn are_thousands(&self, kind: Type, is_guessed: bool) -> bool {
        let Numbers { proof, unit, lists, fitting, .. } = self.numbers;
        let has_no_other_reading = match self.mark {
            DecimalMark::Point => !is_guessed || !lists.are_possible(),
            DecimalMark::Comma => {
                // A whole number may be written with decimals that are all zero, as 5.000 is.
                let with_points = &self.profile.numbers[DecimalMark::Point as usize];
                !is_guessed && kind == Type::Long && with_points.fractions.any()
                    || fitting.count > with_points.fitting.count
            }
        };
        self.options.decimal.is_some() || proof.any() || is_currency(unit) || has_no_other_reading
    }

    fn as_date(&self, is_guessed: bool, remarks: &mut Vec<String>) -> Result<Conversion> {
        let Dates { respelled, ambiguous, short_years, without_days, remote, count, .. } = self.dates;
        let as_text = self.option(Type::Text);
        // A cluster too takes the month `2024-01` in JSON for a date.
        let mut odd = [Some(remote), (!self.is_json).then_some(without_days)].into_iter().flatten();
        if let Some(odd) = odd.find(|odd| is_guessed && 2 * odd.count >= *count) {
            bail!("has {odd}, which may be a date or a code. Give {} or {as_text}", self.option(Type::Date));
        }
        if self.is_json {
            ensure!(
                !(is_guessed && respelled.any()),
                "has {respelled}, and JSON is stored as it is. Write dates as 2024-01-31T10:30, create the index first \
                 with their format, or give {as_text}"
            );
            let false_millis = &self.profile.false_millis;
            ensure!(
                self.wanted.is_none() || !false_millis.any(),
                "has {false_millis}, which a date takes for milliseconds, and JSON is stored as it is. Create the index \
                 first with its format"
            );
            return Ok(Conversion::Text);
        }
        if self.options.date_order.is_none() {
            let cure = format!("Give --date-order dmy or --date-order mdy, or {as_text}");
            let [day_first, month_first] = self.profile.dates.each_ref().map(|it| &it.proof);
            ensure!(!(day_first.any() && month_first.any()), "has both {day_first} and {month_first}. {cure}");
            ensure!(!short_years.any(), "has {short_years}, which may be a date with a short year. {cure}");
            // Even in a file whose other dates have the month first, those with dots mostly do not.
            let is_unusual = self.order == Some(DateOrder::Mdy) && self.dates.dotted > 0 && !month_first.any();
            ensure!(
                self.order.is_some() && !is_unusual || !ambiguous.any(),
                "has {ambiguous}, which may be either of two days. {cure}"
            );
        }
        let order = self.order.unwrap_or(DateOrder::Dmy);
        remarks
            .extend(ambiguous.any().then(|| if order == DateOrder::Dmy { "day first" } else { "month first" }.into()));
        Ok(Conversion::Date(order))
    }

    fn choice(&self, kind: Type, conversion: Conversion) -> Choice {
        let sent_as = match conversion {
            Conversion::Number { must_be_whole: true, .. } => Type::Long,
            Conversion::Number { .. } => self.type_of_numbers(),
            _ if self.is_json && !self.numbers.others.any() && self.profile.strings.count < self.profile.values => {
                self.type_of_numbers()
            }
            _ => Type::Text,
        };
        Choice { sent_as, ..Choice::new(self.name, kind, conversion) }
    }

    fn option(&self, kind: Type) -> String {
        format!("--type {}", for_shell(&format!("{}={kind}", self.name)))
    }
}

/// The reading that fits more of a field's own values, or else the only one that the file's other fields prove.
fn likelier<T: Copy>(readings: [T; 2], fitting: [u64; 2], proven: [bool; 2]) -> Option<T> {
    let [first, second] = [0, 1].map(|reading| (fitting[reading], proven[reading]));
    (first != second).then(|| readings[usize::from(second > first)])
}

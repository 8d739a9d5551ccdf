//! What a script is compiled to: a tree in which variables are slots, and methods are numbers.

use crate::heap::Value;
use std::sync::Arc;

macro_rules! names {
    ($(#[$doc:meta])* $kind:ident: $($name:ident)*) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq)]
        #[allow(non_camel_case_types, clippy::upper_case_acronyms, reason = "they are Java's names")]
        pub enum $kind { $($name),* }

        impl $kind {
            pub fn named(name: &str) -> Option<$kind> {
                match name { $(stringify!($name) => Some($kind::$name),)* _ => None }
            }
        }
    };
}

names! {
    /// The type of a variable or a cast, or the owner of a static method.
    Type: def void boolean byte short char int long float double Object Number Boolean Integer Long Float Double String
    StringBuilder Collection List ArrayList Set HashSet Map HashMap LinkedHashMap Entry Math Collections Objects System
    Date Instant ZonedDateTime ChronoUnit Exception RuntimeException IllegalArgumentException IllegalStateException
}

names! {
    /// Every method that some type has.
    Method: toString equals compareTo intValue longValue floatValue doubleValue booleanValue isNaN
    length isEmpty charAt substring indexOf lastIndexOf contains startsWith endsWith toLowerCase toUpperCase trim replace
    concat equalsIgnoreCase splitOnToken append join
    size get set add addAll remove removeAll retainAll removeIf containsAll clear subList sort reverse forEach
    put putAll putIfAbsent getOrDefault containsKey containsValue keySet values entrySet computeIfAbsent getKey getValue setValue
    stream filter map mapToInt mapToLong mapToDouble anyMatch allMatch noneMatch count sum distinct sorted collect findFirst
    orElse isPresent
    abs min max round floor ceil rint signum sqrt cbrt pow exp log log10 log1p sin cos tan asin acos atan atan2 tanh hypot
    toRadians toDegrees parseInt parseLong parseFloat parseDouble parseBoolean valueOf compare isNull nonNull
    emptyList singletonList currentTimeMillis saturation sigmoid decayNumericLinear decayNumericExp decayNumericGauss
    parse ofEpochMilli ofEpochSecond between getMillis getTime toInstant toEpochMilli toEpochSecond getEpochSecond getYear
    getMonthValue getDayOfMonth getDayOfYear getDayOfWeek getDayOfWeekEnum getHour getMinute getSecond isBefore isAfter isEqual
    plusDays plusHours plusMinutes plusSeconds minusDays minusHours minusMinutes minusSeconds getLat getLon arcDistance
    cosineSimilarity innerProduct l1Norm l2Squared lInfNorm
}

/// The variables that a script is given. They have the first slots, in this order.
pub const GLOBALS: [&str; 4] = ["params", "ctx", "doc", "_score"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Op {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    And,
    Or,
    Xor,
    Left,
    Right,
    UnsignedRight,
    Less,
    AtMost,
    Greater,
    AtLeast,
    Equal,
    Unequal,
    Same,
    NotSame,
}

pub struct Expression {
    /// Its offset in the source.
    pub at: u32,
    /// Of its tree, which bounds the stack that evaluating it takes.
    pub height: u32,
    /// `def` unless it is known to be primitive.
    pub ty: Type,
    /// Whether Painless, too, knows nothing of its type.
    pub is_def: bool,
    pub kind: Kind,
}

type Child = Box<Expression>;

pub enum Kind {
    Constant(Value),
    /// A whole number that no `long` can hold, with the place of its digits.
    BigInteger(u32),
    Variable(usize),
    List(Vec<Expression>),
    /// Keys and values, by turns.
    Map(Vec<Expression>),
    Binary(Op, Child, Child),
    /// `&&` if the flag is false, and `||` if it is true: the value that decides it.
    Logical(bool, Child, Child),
    Not(Child),
    Conditional(Child, Child, Child),
    Elvis(Child, Child),
    Cast(Type, Child),
    InstanceOf(Type, Child),
    Member {
        owner: Child,
        key: Value,
        getter: Option<Method>,
        is_null_safe: bool,
    },
    Index(Child, Child),
    Call {
        owner: Child,
        method: Method,
        arguments: Vec<Expression>,
        lambda: Option<Arc<Lambda>>,
        is_null_safe: bool,
    },
    Static(Type, Method, Vec<Expression>),
    New(Type, Vec<Expression>),
    Function(usize, Vec<Expression>),
    Assign {
        target: Child,
        ty: Type,
        op: Option<Op>,
        value: Child,
        gives_old: bool,
    },
}

/// It uses the slots of the function around it. Those before its first parameter are the ones that it captures.
pub struct Lambda {
    /// No less than that of its tree.
    pub height: u32,
    pub parameters: Vec<(usize, Type)>,
    pub body: Statement,
}

pub enum Statement {
    Evaluate(Expression),
    Block(Vec<Statement>),
    If(Vec<(Expression, Statement)>, Option<Box<Statement>>),
    Loop { at: u32, tests_first: bool, condition: Option<Child>, step: Option<Child>, body: Box<Statement> },
    Each { slot: usize, ty: Type, over: Expression, body: Box<Statement> },
    Break,
    Continue,
    Return(Option<Expression>),
    Throw(Expression),
}

pub struct Function {
    pub parameters: Vec<Type>,
    pub result: Type,
    pub slots: usize,
    pub height: u32,
    pub body: Statement,
}

impl Type {
    /// Of a primitive number. The higher of two, and at least an `int`'s, is that of their sum.
    pub fn rank(self) -> Option<usize> {
        let ranks = [Type::byte, Type::short, Type::char, Type::int, Type::long, Type::float, Type::double];
        ranks.iter().position(|&ty| ty == self)
    }

    pub fn promoted_with(self, other: Type) -> Type {
        match self.rank().zip(other.rank()) {
            Some((own, theirs)) if own.max(theirs) < 3 => Type::int,
            Some((own, theirs)) if own >= theirs => self,
            Some(_) => other,
            None => Type::def,
        }
    }
}

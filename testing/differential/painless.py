"""Generates documents, and scripts that update them. Between them the scripts use all that docs/scripts.md offers an update.

`FORMS` is a grammar. `<int>` stands for any expression that Painless takes as an `int`, and the forms before a `None` have no such
parts, so they end the recursion. `$` is a new variable, and `<int @string>` an `int` that may use that variable, which holds a string.

Java's `HashMap` and `HashSet` have another order than Epochal's. So a `hash` and a `set` are read only in ways that the order cannot
change, and a `map` is one of the document's, which keep their order in both.

Left out is what Java has and OpenSearch does not compile, though it runs here: `&`, `|` and `^` of booleans, shifts of a `long` variable
by a `def`, division by a constant 0, unboxing, `Integer.valueOf` of a string, and a `Date`'s `toInstant`. So is `==` between a number and a boolean, for which
OpenSearch fails or gives `false`, depending on the documents that the script has met before.
"""
import itertools, re

WORDS = ["oak", "Oak table", "", " pine\t", "a,b,,c,", "é", "Straße", "İi ıI", "ΟΔΟΣ σς", "ǅ ﬁ", "a🎁b", "𝒳𐐀𐐨", "🎁", "\uffee", "\u00a0x\u2003", "12", "-7", "+3", "2.50",
         "1e3", " 4d", "true", "TRUE", "NaN", "2147483648", "9223372036854775808", "１２", "٣", "0x1p3", ".5", "5.", "1_0", "it's \"so\"\\", "\0\n"]
INTS = [0, 1, 2, 3, -1, -2, 7, 31, 32, 64, 127, 128, -129, 1000, 65536, 2**24 + 1, 2**31 - 1, -2**31]
LONGS = [2**31, -2**31 - 1, 5 * 10**9, 2**53 + 1, 2**63 - 1, -2**63, 1893456000123, 253402300799999, -62135596800001]
DOUBLES = [0.0, -0.0, 0.1, 0.5, -0.5, 1.5, 2.5, -2.5, 19.99, 0.49999999999999994, 1e-3, 1e-4, 1e7, 9999999.9, 1e21, 2e23, 1e23, 4.9e-324, 1e-323, 1.7976931348623157e308,
           3.5e38, 2147483647.5, 9.3e18, 4503599627370497.0]
DATES = ["2030-01-31T12:00:00Z", "2024-02-29T23:59:59.999Z", "1969-12-31T23:59:59.999999999Z", "1970-01-01T00:00:00Z", "2030-06-01T00:00:00.120Z", "0001-01-01T00:00:00Z",
         "9999-12-31T23:59:59.999Z", "1582-10-10T08:30:00.000100Z", "2031-12-28T10:15:00+00:00", "0000-03-01T00:00:00Z", "2016-12-31T23:59:60Z", "2030-02-30T00:00:00Z",
         "2030-01-01T24:00:00Z", "2030-01-01T10:00Z", "2030-01-01t10:00:00.5Z"]


def each(*patterns):
    """Every choice among what is in braces."""
    return ["".join(parts) for pattern in patterns
            for parts in itertools.product(*(part.split(" ") if at % 2 else [part] for at, part in enumerate(re.split(r"\{(\S[^{}]*)\}", pattern))))]


def quoted(text):
    return "'" + text.replace("\\", "\\\\").replace("'", "\\'") + "'"


def of_lists(*patterns):
    """Each pattern for every kind of list. In it, `LIST` is the kind and `ITEM` is that of its elements."""
    return each(*(pattern.replace("LIST", kind).replace("ITEM", item) for pattern in patterns for kind, item in (("ints", "int"), ("strings", "string"), ("anys", "any"))))


def list_of(kind, item):
    return [form.replace("LIST", kind).replace("ITEM", item) for form in [
        "[<ITEM>, <ITEM>, <ITEM>]", "new ArrayList(<LIST>)", "<LIST>.subList(<place>, <place>)", "<LIST>.subList(0, <place>)", "Collections.singletonList(<ITEM>)",
        "<LIST>.stream().filter($ -> <test @ITEM>).collect(Collectors.toList())", "<ints>.stream().map($ -> <ITEM @int>).distinct().collect(Collectors.toList())",
        "<strings>.stream().map($ -> { <statement @string> return <ITEM @string> }).collect(Collectors.toList())"]]


FORMS = {
    "place": ["0", "0", "1", "1", "1", "2", "2", "3", None],
    "int": [*(f"({it})" for it in INTS), *["i", "i", "s.i", "params.i", "s.ints[0]"] * 4, "Integer.MAX_VALUE", "Integer.MIN_VALUE", "builder.length()", None, *each(
        "(<int> {+ - * & | ^ << >> >>>} <int>)", "(<int> {/ %} (int) same(<int>))", "({- ~ +} <int>)", "((int) <{long double float char small}>)", "(i{++ --})", "({++ --}i)", "(<bool> ? <int> : <int>)",
        "(<small> {+ * >>>} <{small char}>)", "(<int> << <long>)", "<string>.length()", "<string>.{indexOf lastIndexOf compareTo}(<string>)", "<string>.indexOf(<string>, <{int place}>)",
        "<{map hash set}>.size()", "Integer.parseInt(<string>)", "(<int> {+ - << &} <int> {* - ^ >>} <int>)", "Integer.{compare min max}(<int>, <int>)", "Long.compare(<long>, <long>)",
        "Double.compare(<double>, <double>)", "Float.compare(<float>, <float>)", "<boxed>.intValue()", "s.i.compareTo(<int>)", "s.d.compareTo(<double>)", "twice(<int>)",
        "<zoned>.{year monthValue dayOfMonth getDayOfYear() hour minute getSecond() dayOfWeek.value}", "<instant>.compareTo(<instant>)", "<zoned>.compareTo(<zoned>)",
        "<date>.compareTo(<date>)", "<string>.splitOnToken(<token>).length", "<ints>.stream().mapToInt($ -> <int @int>).sum()", "Collections.{min max}(<ints>)", "<ints>[-1]",
        "<ints>.{get remove}(<place>)", "<ints>.stream().filter($ -> <test @int>).findFirst().orElse(<int>)"), *of_lists("<LIST>.size()", "<LIST>.indexOf(<ITEM>)")],
    "small": ["b", "h", None, *each("(({byte short}) <{int long double}>)")],
    "char": ["c", "((char) 'é')", None, "<string>.charAt(<place>)", "((char) <int>)"],
    "long": [*(f"({it}L)" for it in LONGS + [0, 1, -1, 90]), *["n", "s.n", "params.n"] * 3, "Long.MAX_VALUE", "Long.MIN_VALUE", "ctx._version", None, *each(
        "(<long> {+ - * & | ^ << >> >>>} <{long int}>)", "(<long> {/ %} (long) same(<{long int}>))", "({- ~} <long>)", "((long) <{int double float boxed}>)", "Math.round(<{double float int}>)", "Long.parseLong(<string>)",
        "Long.{min max}(<long>, <int>)", "<boxed>.longValue()", "<instant>.{toEpochMilli() epochSecond}", "<zoned>.toEpochSecond()", "<date>.time", "(<bool> ? <long> : n)",
        "ChronoUnit.{MILLIS SECONDS MINUTES HOURS DAYS WEEKS}.between(<zoned>, <zoned>)", "ChronoUnit.{MILLIS SECONDS DAYS WEEKS}.between(<instant>, <{instant zoned}>)",
        "<ints>.stream().mapToLong($ -> <long @int>).sum()"), *of_lists("<LIST>.stream().{filter map}($ -> <test @ITEM>).count()", "<LIST>.stream().distinct().count()")],
    "float": ["f", "f", "0.1f", "2.5f", "1e10f", "1.0e-5f", "Float.MAX_VALUE", "Float.MIN_VALUE", None, *each(
        "(<float> {+ - * / %} <{float int long}>)", "(- <float>)", "((float) <{double long}>)", "Float.parseFloat(<string>)", "Float.{min max}(<float>, <{float long}>)", "<boxed>.floatValue()")],
    "double": [*(f"({it!r})" for it in DOUBLES), *["d", "s.d", "params.d"] * 5, *each("Double.{MAX_VALUE MIN_VALUE NaN POSITIVE_INFINITY}", "Math.{PI E}"), None, *each(
        "(<double> {+ - * / %} <{double double int long float}>)", "(- <double>)", "((double) <{int long float boxed}>)", "Math.{abs floor ceil rint signum sqrt}(<{double int}>)",
        "Math.{min max}(<number>, <number>)", "Double.{min max}(<double>, <double>)", "Double.parseDouble(<string>)", "<boxed>.doubleValue()", "(<bool> ? <double> : d)", "(s.big * <double>)",
        "<ints>.stream().mapToDouble($ -> <double @int>).sum()")],
    "boxed": ["s.i", "s.n", "s.d", "params.d", "x", "x", None, "((def) <number>)", "((def) <number>)", "(<boxed> + <number>)", "(<bool> ? <number> : <boxed>)"],
    "number": ["i", "n", "d", "f", "x", None, *each("<{int int long double double float small boxed choice}>", "(<bool> ? <number> : <{int long float double boxed}>)")],
    # Its type depends on where it stands.
    "choice": [None, *each("(<bool> ? <{int small long}> : <{int float double}>)", "(<bool> ? <choice> : <{int float boxed}>)", "same(s.absent ?: (s.flag ? <choice> : f))", "(<choice> / 2)", "same(<choice>)")],
    "math": [None, *each("Math.{cbrt exp log log10 log1p sin cos tan asin acos atan tanh toRadians toDegrees}(<number>)", "Math.{pow atan2 hypot}(<number>, <number>)")],
    "token": ["','", "' '", "'a'", "',,'", "'🎁'", None],
    "string": [*map(quoted, WORDS), *["t", "s.t", "s['u']", "params.t", "s.strings[0]"] * 7, "ctx._id", "ctx._index", "ctx.op", "builder.toString()", None, *each(
        "(<string> + <{string string any char number instant zoned date map strings}>)", "(<{any char}> + t)", "<string>.{toLowerCase toUpperCase trim}()",
        "<string>.substring(<place>)", "<string>.substring(0, <place>)", "<string>.substring(<place>, <place>)", "<string>.replace(<{string token}>, <string>)", "<string>.concat(<string>)",
        "String.valueOf(<{any char}>)", "String.join(<string>, <strings>)", "<{ints strings anys}>.join(<string>)", "<string>.splitOnToken(<token>)[{0 1 -1}]", "<strings>.{get remove}(<place>)",
        "<{boxed instant zoned date anys map}>.toString()", "Integer.toString(<int>)", "Long.toString(<long>)", "Double.toString(<double>)", "Float.toString(<float>)",
        "(s.absent?.trim() ?: <string>)", "(<bool> ? <string> : <string>)", "Collections.{min max}(<strings>)", "<zoned>.dayOfWeek.toString()",
        "new StringBuilder(<string>).append(<{any char}>).toString()", "<map>.{keySet values entrySet}().toString()")],
    "key": ["'a'", "'a'", "'b'", "'c'", "'z'", "'🎁'", None, "'a'", "'y'", "<string>"],
    "bool": ["true", "false", "s.flag", "s.flag", "(s.big == params.big)", "(s.big.compareTo(params.big) < 0)", "(ctx._routing == null)", "(ctx._now > 0)",
             "(System.currentTimeMillis() > 0)", "(new Date().time > 0)", None, *each(
        "(<number> {< <= > >= == !=} <number>)", "(<bool> {&& || == !=} <bool>)", "(<bool> || <bool> && <bool>)", "(!<bool>)", "((def) <any> {== != === !==} (def) <{string anys map}>)", "((def) <boxed> {== != === !==} (def) <boxed>)", "(s.big {== !=} <boxed>)",
        "(<any> {== !=} s.absent)", "(i {=== !==} <place>)", "(<string> == <string>)",
        "<string>.{contains startsWith endsWith equalsIgnoreCase equals}(<string>)", "<{string map hash set}>.isEmpty()", "<{map hash}>.containsKey(<key>)", "<{map hash}>.containsValue(<any>)",
        "((def) <any> instanceof {Integer Long Double Float Number String Boolean List ArrayList Collection Map HashMap LinkedHashMap Set Object})", "(<{map hash}> == <{map hash}>)",
        "(<set> == <set>)", "<set>.{contains add remove}(<string>)", "<set>.{containsAll addAll removeAll retainAll}(<strings>)", "<boxed>.equals(<number>)", "Double.isNaN(<double>)",
        "Objects.equals(<any>, <any>)", "Objects.{isNull nonNull}(<any>)", "Boolean.parseBoolean(<string>)", "<zoned>.{isBefore isAfter isEqual equals}(<zoned>)",
        "<instant>.{isBefore isAfter equals}(<instant>)", "<map>.keySet().{remove contains}(<key>)", "<map>.{keySet values}().{retainAll removeAll}(<anys>)"), *of_lists(
        "<LIST>.{isEmpty() empty}", "<LIST>.{contains add}(<ITEM>)", "<LIST>.{containsAll equals addAll removeAll retainAll}(<LIST>)", "<LIST>.removeIf($ -> <test @ITEM>)",
        "<LIST>.stream().{anyMatch allMatch noneMatch}($ -> <test @ITEM>)", "<LIST>.stream().map($ -> <test @ITEM>).findFirst().isPresent()")],
    # Most of these contradict themselves, as the orders in real scripts often do.
    "order": ["(int) ($ - $b)", "(int) Math.round($b - $)", "$ > $b ? 1 : -1", "(int) $ < (int) $b ? 1 : 0", "Integer.compare((int) $, (int) $b)", None],
    "test": [None, "<bool>", "<bool>", "<bool>", "{ <statement> return <bool> }"],
    "any": ["s.absent", "s.anys[1]", "s.m.a", "s.big", "x", "t", "i", "n", "d", "s.flag", None, *each(
        "<{number number string string bool ints strings anys map}>", "<{map hash}>[<key>]", "<{map hash}>.{get remove}(<key>)", "<{map hash}>.{getOrDefault put putIfAbsent}(<key>, <any>)",
        "<{map hash}>.computeIfAbsent(<key>, $ -> <any @string>)", "<anys>.set(<place>, <any>)", "<anys>.stream().findFirst().get()", "(s.m?.z ?: (def) <any>)",
        "<{map hash}>.{empty size length value key}", *["<choice>"] * 12, "(<int> + <number> + <string> + <int> + <number>)",
        "Boolean.{TRUE FALSE}", "Integer.valueOf(<int>)", "Long.valueOf(<long>)", "Double.valueOf(<double>)")],
    "ints": ["s.ints", "s.ints", "ints", "ints", "view", "params.ints", None, *list_of("ints", "int"), "<ints>.stream().sorted().collect(Collectors.toList())"],
    "strings": ["s.strings", "s.strings", "strings", "params.strings", None, *list_of("strings", "string"), "new ArrayList(<map>.keySet())",
                "<set>.stream().sorted().collect(Collectors.toList())", "<strings>.stream().sorted(($, $b) -> $.length() - $b.length()).collect(Collectors.toList())"],
    "anys": ["s.anys", "s.anys", "s.anys", "Collections.emptyList()", "[]", None, *list_of("anys", "any"), "new ArrayList(<map>.values())"],
    "map": ["s.m", "s.m", "m", "s.other", None],
    "hash": ["hash", "hash", "[:]", None, "[<key>: <any>, <key>: <any>]", "new HashMap(<map>)"],
    "set": ["set", None, "set", "new HashSet(<strings>)", "new HashSet(<hash>.keySet())"],
    "zoned": ["ZonedDateTime.parse(s.at)", "ZonedDateTime.parse(params.at)", None, *each("<zoned>.{plus minus}{Days Hours Minutes Seconds}(<{int place place}>)"), "<zoned>.plusSeconds(<long>)",
              *["ZonedDateTime.parse(s.at)"] * 8],
    "instant": ["Instant.parse(s.at)", "Instant.parse(params.at)", None, *each("Instant.{ofEpochMilli ofEpochSecond}(<{long int}>)", "<zoned>.toInstant()", "<instant>.{plus minus}Seconds(<{int long}>)")],
    "date": ["new Date(1893456000123L)", None, "new Date(<long>)"],
    "statement": ["i++;", "s.ints.add(i);", "ints.remove(0);", "s.m.remove('a');", "s.m.y = i;", "s.m.b = t;", "strings.add(t);", "s.ints[1] = 5;", "s.anys.clear();", None, *each(
        *["s.out.add(<{int int long double float small string string string bool bool any ints strings anys hash zoned instant date}>);"] * 5, "{s.u m.a ints[0] x} = <choice>;", "ctx._source.u = <choice>;", "s.math.add(<math>);", "s.math.add(<math>);",
        "{i n d f b h x s.i s.n s.d s.ints[0]} {+= -= *= /= %=} <number>;", "{i n b x s.i} {&= |= ^= <<= >>= >>>=} (int) <int>;", "{s.i s.d x b c m['a']}{++ --};", "c += <int>;", "{t s.t s.absent} += <any>;",
        "i = <int>;", "n = <{int long}>;", "d = <number>;", "f = <{long float}>;", "x = <number>;", "t = <string>;", "ints = <ints>;", "view = <ints>;", "strings = <strings>;",
        "<{map hash}>[<key>] = <any>;", "<{map hash}>.putAll(<map>);", "<{map hash set}>.clear();", "builder.append(<{any char}>);", "s.remove('u');", "s.out.add(<map>.{keySet values}());",
        "s.prices.sort(($, $b) -> <order>);", "s.prices = s.prices.stream().sorted(($, $b) -> <order>).collect(Collectors.toList());",
        "s.prices.sort(($, $b) -> { s.out.add($ - $b); return <order> });", "<ints>.sort(($, $b) -> { <statement> return $ - $b });",
        "for (def $ : <ints>) { <ints>.{addAll removeAll retainAll}([]); s.out.add($); }", "def $ = <ints>.stream().map($b -> <int @int>); <statement> s.out.add($.collect(Collectors.toList()));",
        "def $ = <map>.{keySet values}(); <statement> s.out.add(new ArrayList($));", "for ($ in new ArrayList(<map>.entrySet())) { <statement> $.setValue(<any>); s.out.add($.key); }",
        "<map>.{keySet values}().{stream(). }forEach($ -> { <statement @any> s.out.add($) });", "s.out.add(<map>.{keySet values}().stream().anyMatch($ -> <test @any>));",
        "ctx._source = [<key>: <any>];", "<{ints strings anys}>.sort(null);", "<ints>.sort(($, $b) -> Integer.compare($b % 3, $ % 3));", "Collections.sort(<{ints strings}>);",
        "Collections.sort(<strings>, ($, $b) -> $b.compareTo($));", "<map>.forEach(($, $b) -> { <statement @string> s.out.add($b) });",
        "for (def $ : <map>.entrySet()) { <statement> s.out.add($.{key value getKey() toString() setValue(i)}); }", "for ($ in <map>.keySet()) { <statement @string> }",
        "for ($ in <map>.values()) { <statement @any> }", "<map>.entrySet().removeIf($ -> $.key == <key> || <bool>);", "<map>.keySet().removeIf($ -> <test @string>);",
        "<map>.values().removeIf($ -> <test @any>);", "for (String $ : <string>.splitOnToken(<token>)) { <statement @string> }", "for ({int long double} $ : <ints>) { s.out.add($ / 2); }",
        *["if ((def) <bool>) { <statement> } else if (s.flag) { <statement> } else { <statement> }"] * 3, "if ((def) <bool>) return;", "if ((def) <bool>) ctx.op = '{none noop delete index}';",
        "if (s.flag && <bool>) throw new IllegalArgumentException(<string>);",
        "for (int $ = 0; $ < 3; $++) { if ((def) <bool @int>) {break continue}; <statement @int> }", "int $ = 0; while ($++ < 2) { <statement @int> }", "int $ = 0; do { <statement @int> } while (++$ < 2);"),
        *of_lists("<LIST>.add(<place>, <ITEM>);", "<LIST>[<place>] = <ITEM>;", "<LIST>.clear();", "Collections.reverse(<LIST>);", "for (def $ : <LIST>) { <statement @ITEM> s.out.add($); }",
                  "for ($ in <LIST>) { <statement @ITEM> }", "<LIST>{.stream() .stream().distinct() }.forEach($ -> { <statement @ITEM> s.out.add($) });")],
}
# A script declares those that it uses. A lambda may not assign to any of them.
VARIABLES = {"i": "int i = s.i", "n": "long n = s.n", "d": "double d = s.d", "f": "float f = (float) params.d", "b": "byte b = (byte) s.i", "h": "short h = (short) params.i",
             "c": "char c = (char) 'k'", "x": "def x = s.number", "t": "String t = s.t", "ints": "List ints = s.ints", "view": "List view = s.ints.subList(1, 3)",
             "strings": "List strings = s.strings", "m": "Map m = s.m", "hash": "Map hash = ['a': 1, 'b': s.t]", "set": "Set set = new HashSet(s.strings)",
             "builder": "StringBuilder builder = new StringBuilder()"}
NAME = rf"(?<![\w.'])({'|'.join(VARIABLES)})\b"
ASSIGNS = re.compile(rf"{NAME}( \S{{0,3}}(?<![=!])= |\+\+|--)|(\+\+|--){NAME}|return;")


class Writer:
    def __init__(self, dice):
        self.dice, self.names = dice, itertools.count()
        self.used = set()   # The forms of the last script.

    def expand(self, kind, depth, scope, in_lambda):
        if (variables := [name for name, its in scope if kind in (its, "any")]) and self.dice.random() < (0.25 if depth > 0 else 0.6):
            return self.dice.choice(variables)
        forms = FORMS[kind]
        leaves, others = forms[:forms.index(None)], forms[forms.index(None) + 1:]
        form = self.dice.choice((others if depth > 0 else leaves) or leaves + others)
        if in_lambda and ASSIGNS.search(form):
            return self.expand(kind, depth, scope, in_lambda)
        self.used.add((kind, form))
        name = "$" if kind == "order" else f"v{next(self.names)}"

        def part(match):
            below = depth if kind == "test" else self.dice.randint(depth - 2, depth - 1)
            return self.expand(match[1], below, scope + [(name, match[2])] * bool(match[2]), in_lambda or "->" in match.string[:match.start()])
        return re.sub(r"<(\w+)(?: @(\w+))?>", part, form).replace("$", name)

    def script(self):
        self.used, self.names = set(), itertools.count()
        body = " ".join(self.expand("statement", self.dice.choice([2, 3, 3, 4]), [], False) for _ in range(self.dice.choice([1, 1, 2, 3])))
        names = sorted(set(re.findall(NAME, body)))
        shown = [{"c": "(int) c", "builder": "builder.toString()", "set": "set.stream().sorted().collect(Collectors.toList())", "view": "0"}.get(name, name) for name in names]
        function = "int twice(int k) { k * 2 } " * ("twice(" in body) + "def same(def k) { k } " * ("same(" in body)
        return f"{function}def s = ctx._source; {''.join(VARIABLES[name] + '; ' for name in names)}{body} s.variables = [{', '.join(shown)}];"

    def values(self):
        """What a document and the parameters both have."""
        choice, some = self.dice.choice, lambda pool: self.dice.choices(pool, k=self.dice.randint(3, 5))
        return {"i": choice(INTS), "n": choice(LONGS), "d": choice(DOUBLES), "t": choice(WORDS), "big": choice([2**63, -2**64, 10**30]), "at": choice(DATES[:10] * 3 + DATES),
                "ints": some(choice([INTS, INTS[:4]])), "strings": some(choice([WORDS, WORDS[:3]]))}

    def document(self):
        pool = [None, True, 1, 2, 2**31, 1.0, 0.1, "a", "oak", "🎁", [1], {"k": 1}]
        members = lambda: {key: self.dice.choice(pool) for key in self.dice.sample(["a", "b", "c", "oak", "empty"], 4)}
        return {**self.values(), "u": self.dice.choice(WORDS), "flag": self.dice.random() < 0.5, "number": self.dice.choice(INTS + LONGS + DOUBLES),
                "anys": self.dice.choices(pool, k=4), "m": members(), "other": members(), "out": [], "math": [], "prices": self.prices()}

    def prices(self):
        """Runs that rise, fall or do neither."""
        runs = [[self.dice.randrange(100) / 10 for _ in range(self.dice.choice([2, 5, 20, 50]))] for _ in range(self.dice.choice([1, 1, 2, 6]))]
        return [price for run in runs for price in self.dice.choice([run, sorted(run), sorted(run)[::-1]])]

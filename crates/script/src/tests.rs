//! `testing/differential/scripts.py` holds the meaning of scripts to OpenSearch's. These hold them to their bounds.

use crate::{Context, Edit, MAX_RUN_COST, compile, update};
use epochal_model::cost::CostMeter;
use epochal_model::{Error, ErrorKind};

fn edit(script: &str, source: &str, meter: &CostMeter) -> Result<String, Error> {
    let context = Context { source: source.as_bytes(), id: "1", version: Some(1), ..Context::default() };
    match update(script, br#"{"big":9400111899223197428490,"half":"\ud83d"}"#, context, meter)?.edit {
        Edit::Store(source) => Ok(String::from_utf8(source).unwrap()),
        other => Ok(format!("{other:?}")),
    }
}

fn failure(script: &str) -> String {
    let meter = CostMeter::unlimited();
    let error = edit(script, "{}", &meter).expect_err(script);
    assert_eq!(error.kind, ErrorKind::Script, "{script}");
    assert!(meter.spent() < 2 * MAX_RUN_COST, "{script}");
    error.reason
}

#[test]
fn what_is_left_alone_or_moved_keeps_its_spelling() {
    let script = "def s = ctx._source; s.c = s.a; s.d = params.big; s.e = params.half; s.f = s.a * 2; s.g = s.b == s.d";
    let edited = edit(script, r#"{"a": 1.10, "b":9400111899223197428491,"\u00e9":"\/"}"#, &CostMeter::unlimited());
    let expected = r#"{"a":1.10,"b":9400111899223197428491,"\u00e9":"\/","c":1.10,"d":9400111899223197428490,"e":"\ud83d","f":2.2,"g":false}"#;
    assert_eq!(edited.unwrap(), expected);
}

#[test]
fn a_script_that_loops_grows_or_recurses_fails_within_a_small_stack() {
    let cases = [
        ("while (true) {}".into(), "iterations"),
        ("def s = 'ab'; while (true) { s += s }".into(), "too much memory"),
        ("def l = [1]; while (true) { l.addAll(l) }".into(), "too much memory"),
        ("def l = [1]; for (int i = 0; i < 90; i++) { l = [l, l] } ctx._source.a = l".into(), "too much memory"),
        ("int f(int n) { n == 0 ? 0 : f(n - 1) + f(n - 1) } f(60)".into(), "too many steps"),
        ("int f(int n) { f(n + 1) } f(0)".into(), "too deeply"),
        ("void f(def l) { l.forEach(x -> l.sort((a, b) -> { f(l); 0 })) } f([1, 2])".into(), "too deeply"),
        (format!("def f() {{ f(){} }} f()", ".trim()".repeat(290)), "too deeply"),
        ("ctx._source.a = ctx._source".into(), "holds itself"),
        ("def a = [], b = []; a.add(b); b.add(a); a == b".into(), "holds itself"),
        ("def a = [:]; a[a] = 1; def b = [:]; b[b] = 1; a == b".into(), "cannot be compared"),
        ("(".repeat(60_000), "too deeply"),
        ("[".repeat(60_000), "too deeply"),
        ("1+".repeat(30_000) + "1", "too deeply"),
        ("if (true) ".repeat(6000), "too deeply"),
        ("ctx._source.a = 1.0 / 0".into(), "infinite"),
    ];
    // Half of what the workers have.
    #[expect(clippy::disallowed_methods, reason = "the test is of a thread's stack")]
    let thread = std::thread::Builder::new().stack_size(1 << 20).spawn(move || {
        for (script, expected) in cases {
            let reason = failure(&script);
            assert!(reason.contains(expected), "{reason}");
        }
    });
    thread.unwrap().join().unwrap();
}

#[test]
fn an_error_says_where_and_why() {
    assert_eq!(failure("int a = 1;\n a /= 0"), "runtime error at line 2, column 2, near [a /= 0]: / by zero");
    for (script, expected) in [
        ("Math.random()", "column 6, near [random()]: the method [random] is unknown or not supported"),
        ("'a' =~ /a/", "regular expressions are not supported"),
        ("doc['a'].value", "cannot resolve symbol [doc]"),
        ("ctx.stock = 1", "fields are in [ctx._source]"),
        ("throw new IllegalStateException('sold out')", "IllegalStateException: sold out"),
    ] {
        assert!(failure(script).contains(expected), "{}", failure(script));
    }
}

/// Replicas must agree on it, whatever their caches hold, and whichever release they run.
#[test]
fn the_cost_of_a_run_is_on_record() {
    const COST: u64 = 12_030;
    let script = "ctx._source.stock--; ctx._source.tags.sort((a, b) -> b.compareTo(a))";
    let cost = |limit| {
        let meter = CostMeter::new(limit);
        let is_done = edit(script, r#"{"stock":3,"tags":["a","b"]}"#, &meter).is_ok();
        assert_eq!(is_done, !meter.is_over());
        is_done.then(|| meter.spent())
    };
    assert_eq!([cost(u64::MAX), cost(COST), cost(COST - 1)], [Some(COST), Some(COST), None]);
}

#[test]
fn no_mutation_of_a_script_panics() {
    let seeds = [
        "int f ( int n , def l ) { if ( n < 1 ) return l . size ( ) ; else return f ( n - 1 , l ) ; } def l = [ 1 , 2.5 , 'é😀' ] ; f ( 3 , l )",
        "def m = [ 'a' : 1 ] ; for ( e in m . entrySet ( ) ) { m . remove ( e . key ) ; e . setValue ( m ) } ctx . _source . a = m ?. a ?: - 0x7f",
        "def s = 'aé😀' ; for ( int i = 0 ; i < 3 ; i ++ ) { s += s . substring ( i , 3 ) . charAt ( 0 ) + ( char ) i >>> 2L }",
        "def l = [ 3 , 1 ] ; l . removeIf ( x -> l . add ( 1 , x ) == null ) ; do { l [ -1 ] %= 2 } while ( l instanceof Map ) ; l . clear ( )",
    ];
    let words = Vec::from_iter(seeds.iter().flat_map(|seed| seed.split(' ')));
    let mut dice = fastrand::Rng::with_seed(1);
    let mut compiled = 0;
    for _ in 0..100_000 {
        let mut script = Vec::from_iter(seeds[dice.usize(..seeds.len())].split(' '));
        for _ in 0..dice.usize(1..3) {
            let at = dice.usize(..script.len());
            let inserted = words[dice.usize(..words.len())];
            script.splice(at..at + dice.usize(..2), dice.bool().then_some(inserted));
        }
        let script = script.join(if dice.u8(..8) == 0 { "" } else { " " });
        compiled += usize::from(compile(&script).is_ok());
        let outcome = edit(&script, "{}", &CostMeter::new(200_000));
        assert!(!outcome.is_err_and(|error| error.reason.contains("met a bug")), "{script}");
    }
    assert!(compiled > 10_000, "{compiled}");
}

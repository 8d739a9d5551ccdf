//! `testing/differential/scripts.py` holds the meaning of scripts to OpenSearch's. These hold them to their bounds.

use crate::{Context, Edit, MAX_RUN_COST, Runner, bind, compile, run_update, update};
use epochal_model::cost::CostMeter;
use epochal_model::{Error, ErrorKind, Schema, ScriptedUpdate, WallTime};
use serde_json::{Value as Json, json};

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
        ("def s = [1].stream(); for (int i = 0; i < 9000; i++) { def p = s; s = [1].stream().filter(x -> p.count() > 0) } s.count()".into(), "too deeply"),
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
    let script = "ctx._source.stock--; ctx._source.tags.sort((a, b) -> b.compareTo(a))";
    let cost = |limit| {
        let meter = CostMeter::new(limit);
        let is_done = edit(script, r#"{"stock":3,"tags":["a","b"]}"#, &meter).is_ok();
        assert_eq!(is_done, !meter.is_over());
        is_done.then(|| meter.spent())
    };
    let recorded = 12_584;
    assert_eq!([u64::MAX, recorded, recorded - 1].map(cost), [Some(recorded), Some(recorded), None]);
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

/// What a script stores in `x`, unless it fails, and its cost.
fn stored_by(script: &str) -> (Option<Json>, u64) {
    let source =
        r#"{"l":[3,1,2],"t":["new","oak"],"m":{"a":1,"b":2},"big":10000000000000000500,"e":"a🎁b"}"#.as_bytes();
    let (script, meter) = (format!("def s = ctx._source; {script}"), CostMeter::unlimited());
    let update = ScriptedUpdate { script, params: "{}".into(), upsert: None, runs_on_upsert: false, now: WallTime(0) };
    let stored = match run_update(&update, Context { source, version: Some(1), ..Context::default() }, &meter) {
        Ok(Edit::Store(source)) => Some(serde_json::from_slice::<Json>(&source).unwrap()["x"].take()),
        _ => None,
    };
    (stored, meter.spent())
}

#[test]
fn a_script_stores_what_opensearch_does_or_fails() {
    let cases = [
        (
            "for (e in new ArrayList(s.m.entrySet())) { s.m.remove(e.key); s.m.put('old_' + e.key, e.value) } for (k in s.m.keySet()) { s.x = s.m }",
            Some(json!({"old_a": 1, "old_b": 2})),
        ),
        ("s.t += 'x'", None),
        ("s.big -= 1", None),
        ("s.x = ''; for (int i = 0; i < s.e.length(); i++) { s.x += s.e.charAt(i) }", Some(json!("a🎁b"))),
        (
            "def o = new StringBuilder(); for (int i = 0; i < 3; i++) { o.append(s.e.charAt(i)) } s.x = o.toString()",
            Some(json!("a🎁")),
        ),
        (
            "s.x = Instant.parse('2030-01-01T10:00:00.000900Z').isAfter(Instant.parse('2030-01-01T10:00:00.000100Z'))",
            Some(json!(true)),
        ),
        ("s.x = '' + Instant.parse('2030-01-01T10:00:00Z')", Some(json!("2030-01-01T10:00:00Z"))),
        ("s.x = ZonedDateTime.parse('2030-01-01T10:00:00.123456Z')", Some(json!("2030-01-01T10:00:00.123456Z"))),
        ("s.x = [].stream().mapToDouble(i -> i).sum(); s.x += 4.99", Some(json!(4.99))),
        (
            "s.x = [0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1].stream().mapToDouble(i -> i).sum()",
            Some(json!(1.0)),
        ),
        ("s.l.subList(0, 2).clear(); s.x = s.l", Some(json!([2]))),
        ("s.x = s.l.subList(0, 2); s.l.add(7)", None),
        ("s.x = []; s.l.stream().map(i -> s.x.add(i)).findFirst()", Some(json!([3]))),
        ("s.l.forEach(i -> s.l.add(1))", None),
        ("int t = 0; s.l.forEach(i -> t += i); s.x = t", None),
        ("s.x = [1.6, 0.9, 0.2, 2.4, 1.5]; s.x.sort((a, b) -> (int) (a - b))", Some(json!([1.6, 0.9, 0.2, 2.4, 1.5]))),
        ("s.x = 0; s.l.sort((a, b) -> { s.x++; return a - b })", Some(json!(4))),
        ("s.x = [['', 'a', ''].join('-'), String.join('-', ['', 'a'])]", Some(json!(["a-", "-a"]))),
        ("def it = true ? 16777217 : 0.5f; s.x = it", Some(json!(16_777_217))),
        ("List l = []; l.add(true ? 1 : 2.5); s.x = l; s.x.add(true ? 1 : 2.5)", Some(json!([1, 1.0]))),
        ("String e = s.e; s.x = (true ? e.length() : 0.5) / 8", Some(json!(0.5))),
        ("s.x = '' + Double.MIN_VALUE + ' ' + Float.MIN_VALUE", Some(json!("4.9E-324 1.4E-45"))),
        ("s.x = ChronoUnit.WEEKS.between(Instant.ofEpochMilli(0), Instant.ofEpochMilli(1))", None),
        ("s.x = Collections.singletonList(1).removeIf(i -> false)", None),
        ("s.x = '' + 3333333.25f", Some(json!("3333333.2"))),
        // OpenSearch gives a list with a 5 in it, `false` and `true`.
        ("s.l.sort((a, b) -> { s.l[1] = 5; return a - b })", None),
        ("s.x = ['empty': 7].empty", None),
        ("s.x = s.big == 10000000004294967796", None),
        // OpenSearch gives `false` for the first, and ignores the second.
        ("s.x = s.t[1] === 'oak'", None),
        ("ctx.op = 'create'; s.x = 1", None),
    ];
    for (script, expected) in cases {
        assert_eq!(stored_by(script).0, expected, "{script}");
    }
}

#[test]
fn a_string_that_was_cut_inside_an_emoji_has_the_methods_of_any_other() {
    for (expression, expected) in [
        ("a.toUpperCase() + b.toUpperCase()", json!("A🎁B")),
        ("('X' + a).toLowerCase() + b", json!("xa🎁b")),
        ("(' ' + a + ' ').trim() + b", json!("a🎁b")),
        ("(a + '-' + b).replace('-', '')", json!("a🎁b")),
        ("('x y ' + a).lastIndexOf(' ')", json!(3)),
        ("('x  ' + a).splitOnToken(' ')[2] + b", json!("a🎁b")),
        ("[a.equalsIgnoreCase(a.toUpperCase()), a.equalsIgnoreCase('ab')]", json!([true, false])),
    ] {
        let script = format!("def a = s.e.substring(0, 2), b = s.e.substring(2); s.x = {expression}");
        assert_eq!(stored_by(&script).0, Some(expected), "{expression}");
    }
}

#[test]
fn a_number_that_is_hard_to_round_costs_its_time() {
    let cost = |number| stored_by(&format!("Double.parseDouble('{number}')")).1;
    assert_eq!(cost("2.4703282292062327208828e-324") - cost("2.5000000000000000000000e-300"), 99_500);
}

#[test]
fn a_run_that_is_not_brief_leaves_its_credit_for_the_next_try() {
    let script = bind("int n = 0; while (n < 100000) { n++ } n", "{}".into(), &[], &Schema::default(), WallTime(0));
    let mut runner = Runner::new(script.unwrap().into()).unwrap();
    assert!((0..200).all(|_| runner.briefly(|it| it.number_of_bucket(Vec::new())).is_none()));
    assert_eq!(runner.number_of_bucket(Vec::new()), Ok(Some(100_000.0)));
}

#[test]
fn a_panic_is_a_failure_of_the_script() {
    let fault = crate::guarded::<()>(|| panic!("a bug")).expect_err("it has panicked");
    assert_eq!(fault.into_error("runtime", "").kind, ErrorKind::Script);
}

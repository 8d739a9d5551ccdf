//! Idempotency keys, their receipts, and the bookmarks of writes by a query.

use super::*;

#[test]
fn trap_5_a_key_has_one_owner_until_log_time_expires_it() {
    let mut state = cluster();
    let repeat = |state: &mut State, number, body| {
        let keyed = Batch { keys: vec![(0, IdempotencyKey { body, ..IdempotencyKey::new(b"k", &[]) })], ..batch() };
        let Ok(Outcome::Written(mut repeats)) = decide(state, number, Intent::Write(keyed)).outcome else { panic!() };
        assert_eq!(state.history.back().unwrap().batches[0].skipped.len(), repeats.len());
        repeats.pop().map(|(_, repeat)| repeat)
    };
    assert!(repeat(&mut state, 1, 1).is_none());
    pass(&mut state, Duration::from_secs(600));
    assert!(matches!(repeat(&mut state, 2, 1), Some(Repeat::Of(Epoch(2), _))));
    assert!(matches!(repeat(&mut state, 3, 2), Some(Repeat::Refused(Error { kind: ErrorKind::KeyReused, .. }))));
    pass(&mut state, KEY_TTL);
    assert!(repeat(&mut state, 4, 2).is_none());
}

/// The documents say eleven minutes. Log time is some seconds behind by then, and a chunk of keys expires whole.
#[test]
fn a_key_is_as_good_as_new_in_time() {
    let mut state = cluster();
    let is_new = |state: &mut State, number| {
        let keyed = Batch { keys: vec![(0, IdempotencyKey::new(b"k", &[b"oak"]))], ..batch() };
        matches!(decide(state, number, Intent::Write(keyed)).outcome, Ok(Outcome::Written(it)) if it.is_empty())
    };
    assert!(is_new(&mut state, 1));
    pass(&mut state, Duration::from_secs(10 * 60 + 45));
    assert!(!is_new(&mut state, 2));
    pass(&mut state, Duration::from_secs(2));
    assert!(is_new(&mut state, 3));
}

#[test]
fn a_key_lasts_as_long_as_that_of_the_second_try_which_applied_its_write() {
    check_that_a_key_lasts_as_long_as(IdempotencyKey::for_second_try);
}

#[test]
fn a_key_lasts_as_long_as_that_of_the_last_try_which_applied_its_write() {
    check_that_a_key_lasts_as_long_as(IdempotencyKey::for_last_try);
}

fn check_that_a_key_lasts_as_long_as(later_try: fn(IdempotencyKey) -> IdempotencyKey) {
    let mut state = cluster();
    let key = IdempotencyKey::new(b"k", &[b"oak"]).of(7);
    let repeat = |state: &mut State, number, key| {
        let keyed = Batch { keys: vec![(0, key)], ..batch() };
        let Ok(Outcome::Written(mut repeats)) = decide(state, number, Intent::Write(keyed)).outcome else { panic!() };
        repeats.pop().map(|(_, repeat)| repeat)
    };
    assert!(repeat(&mut state, 1, key).is_none());
    pass(&mut state, Duration::from_secs(300));
    assert!(repeat(&mut state, 2, later_try(key)).is_none());
    let applied = state.sealed;
    pass(&mut state, Duration::from_secs(600));
    assert!(matches!(repeat(&mut state, 3, key), Some(Repeat::Of(epoch, _)) if epoch == applied));
    pass(&mut state, KEY_TTL);
    assert!(repeat(&mut state, 4, key).is_none());
}

#[test]
fn a_key_from_before_owners_still_answers_its_retry_and_refuses_another_body() {
    let mut state = cluster();
    let key = |body: &[u8]| IdempotencyKey::new(b"k", &[body]).of(7);
    let send = |state: &mut State, number, key| {
        decide(state, number, Intent::Write(Batch { keys: vec![(0, key)], ..batch() })).outcome.unwrap()
    };
    let ownerless = IdempotencyKey { owner: Since(None), ..key(b"oak") };
    state.keys.claim(ownerless, Epoch(1), state.time());
    assert!(
        matches!(send(&mut state, 2, key(b"oak")), Outcome::Written(it) if matches!(it[..], [(0, Repeat::Of(Epoch(1), _))]))
    );
    assert!(
        matches!(send(&mut state, 3, key(b"pine")), Outcome::Written(it) if matches!(it[..], [(0, Repeat::Refused(_))]))
    );
}

/// It was proposed as the ten minutes ended, and is sealed as late as may be.
#[test]
fn a_late_copy_of_a_change_gets_the_outcome_of_the_first() {
    let mut state = cluster();
    let create = |state: &mut State| {
        let sharding = Sharding { shards: 4, ..Sharding::default() };
        let intent = Intent::CreateIndex("new".into(), sharding, Schema::default(), Vec::new());
        state.carry_out_once(IdempotencyKey::new(b"k", &[]), intent, Limits::Enforced, &mut Draft::default()).map(drop)
    };
    assert_eq!(create(&mut state), Ok(()));
    pass(&mut state, RETRY_TIME + PROPOSAL_TTL);
    assert_eq!(create(&mut state), Ok(()));
}

/// Its first copy claimed the key, and was turned away. Whoever is told that a key is unknown may wait for ten minutes.
#[test]
fn a_key_is_known_for_as_long_as_its_receipt_is_kept() {
    let mut state = cluster();
    let key = IdempotencyKey::new(b"k", &[]);
    let remap = |rules| {
        Intent::Remap(
            Target { name: "things".into(), index: INDEX, rules, routing: Default::default() },
            MappingChange::default(),
        )
    };
    assert!(matches!(decide_with(&mut state, KeyUse::Claim(key), remap(9)), Ok(Outcome::Outdated)));
    pass(&mut state, RETRY_TIME / 2);
    assert!(matches!(decide_with(&mut state, KeyUse::Claim(key), remap(0)), Ok(Outcome::Done)));
    pass(&mut state, RETRY_TIME);
    assert!(matches!(decide_with(&mut state, KeyUse::UnlessClaimed(key), Intent::Nothing), Ok(Outcome::Needless(..))));
}

/// A request by a query, as its copies show it to the coordinator.
struct ByQuery(State);

impl ByQuery {
    fn keep(&mut self, bookmark: Bookmark) -> Result<Bookmark, ErrorKind> {
        match decide_with(&mut self.0, KeyUse::Claim(IdempotencyKey::new(b"k", &[])), Intent::Bookmark(bookmark)) {
            Ok(Outcome::Bookmarked(kept)) => Ok(kept),
            outcome => Err(outcome.unwrap_err().kind),
        }
    }

    /// Tells whether it was applied, if it was not refused.
    fn write(&mut self, after: &Bookmark, number: u8) -> Option<bool> {
        let key = after.bind(IdempotencyKey::new(b"k", &[]), IdempotencyKey::new(&[number], &[]));
        let (id, keyed) = (self.0.sealed.0, Batch { keys: vec![(0, key)], ..batch() });
        let Ok(Outcome::Written(repeats)) = decide(&mut self.0, id, Intent::Write(keyed)).outcome else { panic!() };
        (!matches!(repeats[..], [(_, Repeat::Refused(_))])).then_some(repeats.is_empty())
    }
}

/// The copy that has made the choice may have died before it acted, and the time for retries counts from the one that did.
#[test]
fn a_first_choice_is_kept_for_ten_minutes_after_any_copy_that_may_have_acted_on_it() {
    let mut request = ByQuery(cluster());
    for copy in 0..3 {
        assert_eq!(request.keep(Bookmark { state: vec![copy], ..Bookmark::default() }).unwrap().state, [0]);
        pass(&mut request.0, RETRY_TIME);
    }
    pass(&mut request.0, 2 * KEY_SLACK);
    assert_eq!(request.keep(Bookmark { state: vec![9], ..Bookmark::default() }).unwrap().state, [9]);
}

#[test]
fn no_copy_of_a_request_by_a_query_repeats_a_batch_however_long_it_is_held_up() {
    for minutes in 0..25 {
        for is_overtaken in [false, true] {
            let mut request = ByQuery(cluster());
            let first = request.keep(Bookmark::default()).unwrap();
            assert_eq!(request.write(&first, 1), Some(true));
            if is_overtaken {
                request.keep(Bookmark { step: 1, ..first.clone() }).unwrap();
            }
            pass(&mut request.0, Duration::from_secs(60 * minutes));
            assert_eq!(request.write(&first, 1), (minutes <= 10 && !is_overtaken).then_some(false));
        }
    }
}

#[test]
fn a_request_by_a_query_starts_over_or_has_its_first_batch_applied_and_never_both() {
    for has_written in [false, true] {
        let mut request = ByQuery(cluster());
        let first = request.keep(Bookmark::default()).unwrap();
        if has_written {
            assert_eq!(request.write(&first, 1), Some(true));
        }
        let anew = Bookmark { step: 1, starts_over: true, ..first.clone() };
        assert_eq!(request.keep(anew.clone()), Ok(if has_written { first.clone() } else { anew }));
        assert_eq!(request.write(&first, 1), has_written.then_some(false));
    }
}

impl ByQuery {
    fn open_pin(&mut self) -> Option<Pin> {
        let id = self.0.sealed.0;
        let opened = decide(&mut self.0, id, opening(Some("things"), Duration::from_secs(60)));
        let Ok(Outcome::Opened(pin)) = opened.outcome else { panic!() };
        Some(pin)
    }

    fn open_pins(&self) -> Vec<Option<Pin>> {
        self.0.catalog.pins.iter().map(|info| Some(info.pin)).collect()
    }
}

#[test]
fn only_the_pin_of_the_bookmark_that_stands_stays_open() {
    let mut request = ByQuery(cluster());
    let first = request.keep(Bookmark::default()).unwrap();
    let [winner, loser] = [(); 2].map(|()| request.open_pin());
    for (step, pin, open) in [(1, winner, vec![winner, loser]), (1, loser, vec![winner]), (2, winner, vec![winner])] {
        request.keep(Bookmark { step, pin, ..first.clone() }).unwrap();
        assert_eq!(request.open_pins(), open);
    }
    request.keep(Bookmark { step: 3, ..first }).unwrap();
    assert_eq!(request.open_pins(), []);
}

#[test]
fn a_first_batch_whose_pin_has_expired_is_refused_so_that_its_request_can_start_over() {
    let mut request = ByQuery(cluster());
    let first = request.keep(Bookmark::default()).unwrap();
    let pin = request.open_pin();
    let running = request.keep(Bookmark { step: 1, pin, ..first.clone() }).unwrap();
    pass(&mut request.0, Duration::from_secs(62));
    assert_eq!(request.write(&running, 1), None);
    let anew = Bookmark { step: 2, starts_over: true, ..first };
    assert_eq!(request.keep(anew.clone()), Ok(anew));
}

#[test]
fn a_pin_lasts_as_long_as_its_bookmark_once_a_batch_has_followed() {
    let mut request = ByQuery(cluster());
    let first = request.keep(Bookmark::default()).unwrap();
    let pin = request.open_pin();
    request.keep(Bookmark { step: 1, pin, ..first.clone() }).unwrap();
    pass(&mut request.0, Duration::from_secs(62));
    assert_eq!(request.open_pins(), []);

    let pin = request.open_pin();
    let running = request.keep(Bookmark { step: 2, pin, ..first }).unwrap();
    assert_eq!(request.write(&running, 1), Some(true));
    pass(&mut request.0, KEY_TTL);
    request.keep(Bookmark { step: 3, ..running }).unwrap();
    pass(&mut request.0, KEY_TTL);
    assert_eq!(request.open_pins(), [pin]);
    pass(&mut request.0, Duration::from_secs(2));
    assert_eq!(request.open_pins(), []);
}

#[test]
fn a_bookmark_and_its_batches_are_kept_for_ten_minutes_after_the_last_batch() {
    let mut request = ByQuery(cluster());
    let first = request.keep(Bookmark::default()).unwrap();
    for number in 1..=3 {
        assert_eq!(request.write(&first, number), Some(true));
        pass(&mut request.0, RETRY_TIME + PROPOSAL_TTL);
    }
    assert_eq!(request.keep(Bookmark::default()), Ok(first.clone()));
    assert_eq!([1, 2, 3, 4].map(|number| request.write(&first, number)), [false, false, false, true].map(Some));
}

#[test]
fn a_copy_that_has_outlived_its_bookmark_neither_puts_it_back_nor_takes_over_the_keys_next_use() {
    let mut request = ByQuery(cluster());
    let first = request.keep(Bookmark::default()).unwrap();
    let next = Bookmark { step: 1, ..first.clone() };
    pass(&mut request.0, 2 * KEY_TTL);
    assert_eq!(request.keep(next.clone()), Err(ErrorKind::Unavailable));
    let anew = request.keep(Bookmark::default()).unwrap();
    assert_eq!((request.write(&first, 1), request.keep(next)), (None, Err(ErrorKind::Unavailable)));
    assert_eq!(request.write(&anew, 1), Some(true));
}

fn decide_with(state: &mut State, key: KeyUse, intent: Intent) -> Result<Outcome, Error> {
    let id = ProposalId { gateway: 2, number: state.sealed.0 };
    let proposal = Proposal { key: Since(Some(key.into())), ..Proposal::new(id, state.time() + PROPOSAL_TTL, intent) };
    match state.seal(Seal { proposals: vec![proposal], ..Seal::default() }).remove(0) {
        Verdict::Decided(decision) => decision.outcome,
        verdict => panic!("{verdict:?}"),
    }
}

#[test]
fn one_api_key_leaves_room_for_the_receipts_of_others() {
    let mut state = cluster();
    let mut keep = |number: u64, owner| {
        let key = IdempotencyKey::new(&number.to_le_bytes(), &[]).of(owner);
        let intent = Intent::Bookmark(Bookmark { state: vec![0; 64 << 10], ..Bookmark::default() });
        state.carry_out_once(key, intent, Limits::Enforced, &mut Draft::default()).map_err(|error| error.kind).err()
    };
    assert_eq!((0..1000).find_map(|number| keep(number, 1)), Some(ErrorKind::Overloaded));
    assert_eq!(keep(1000, 2), None);
}

#[test]
fn an_application_with_many_api_keys_leaves_room_for_the_receipts_of_others() {
    let mut state = cluster();
    let mut keep = |number: u64, name| {
        let key = IdempotencyKey::new(&number.to_le_bytes(), &[]).of(number).of_application(Application::named(name));
        let intent = Intent::Bookmark(Bookmark { state: vec![0; 64 << 10], ..Bookmark::default() });
        state.carry_out_once(key, intent, Limits::Enforced, &mut Draft::default()).map_err(|error| error.kind).err()
    };
    assert_eq!((0..1000).find_map(|number| keep(number, "shop")), Some(ErrorKind::Overloaded));
    assert_eq!(keep(1000, "feed"), None);
}

#[test]
fn attachments_are_bounded_and_go_with_their_pins() {
    let mut request = ByQuery(cluster());
    let [first, second] = [(); 2].map(|()| request.open_pin().unwrap());
    let mut state = request.0;
    let half: Arc<str> = "x".repeat(pins::MAX_ATTACHED_BYTES / 2).into();
    let attach = |state: &mut State, pin| state.attach(pin, half.clone()).map(drop).map_err(|error| error.kind);
    assert_eq!([first, second].map(|pin| attach(&mut state, pin)), [Ok(()), Err(ErrorKind::Overloaded)]);
    let mut state = State::restore(&state.snapshot()).unwrap();
    assert!(state.attachment(first) == Some(half.clone()));
    state.close_pin(first);
    assert_eq!([first, second].map(|pin| attach(&mut state, pin)), [Err(ErrorKind::PinMissing), Ok(())]);
}

#[test]
fn two_applications_that_send_the_same_keyed_request_in_one_epoch_each_get_a_task() {
    use crate::{JobRequest, JobStep, NewJob, RunId};
    let mut state = cluster();
    let (digest, may_write, indexes, filter, renumbered) = Default::default();
    let partner =
        epochal_model::ApiKey { digest, may_write, indexes, filter, renumbered, application: "partner".into() };
    state.change_key("partner".into(), Some(partner.into())).unwrap();
    for application in [Application::named("partner"), Application::UNKNOWN] {
        let (method, path, parameters, body, kind, description) = Default::default();
        let request = Arc::new(JobRequest { method, path, parameters, body });
        let new = Some(NewJob { kind, description, started: WallTime(0), rate: None, request, must_be_recorded: true });
        let (progress, answer, effect) = Default::default();
        let bookmark = Bookmark { began: state.sealed, step: 1, ..Bookmark::default() };
        let step = JobStep { run: RunId(application.0.into()), bookmark, new, progress, answer, effect };
        let key = IdempotencyKey::new(b"k", &[]).of_application(application);
        let first = Intent::Bookmark(Bookmark::default());
        state.carry_out_once(key, first, Limits::Enforced, &mut Draft::default()).unwrap();
        state.keep_step(key, step, &mut Draft::default()).unwrap();
    }
    assert_eq!(state.jobs(None).len(), 2);
}

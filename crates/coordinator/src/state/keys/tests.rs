use super::*;
use proptest::prelude::*;

const SHOP: Application = Application(1);
const FEED: Application = Application(2);

fn key(number: u64, body: u64) -> IdempotencyKey {
    IdempotencyKey { body, ..IdempotencyKey::new(&number.to_le_bytes(), &[]) }
}

/// The epoch of its first use, if it had one.
fn claim(keys: &mut Keys, key: IdempotencyKey, epoch: u64, now: LogTime) -> Result<Option<u64>, ErrorKind> {
    match keys.claim(key, Epoch(epoch), now) {
        None => Ok(None),
        Some(Repeat::Of(first, _)) => Ok(Some(first.0)),
        Some(Repeat::Refused(error)) => Err(error.kind),
    }
}

fn by_way_of_a_snapshot(keys: &Keys) -> Keys {
    let mut restored: Keys = epochal_compat::decode(&epochal_compat::encode(keys)).unwrap();
    restored.restore(&Vec::from_iter(keys.records())).unwrap();
    restored
}

proptest! {
    /// The keys share three buckets, so that chains cross chunks and run into those that have expired.
    #[test]
    fn a_key_is_known_for_its_ttl_and_then_forgotten(
        steps in prop::collection::vec(
            (
                0..12u128,
                0..2u64,
                prop_oneof![4 => 0..700u64, 2 => 100_000..400_000u64, 1 => 659_000..662_000u64],
                prop_oneof![9 => 0..3u64, 1 => Just(65_535)],
                prop::bool::weighted(0.05),
            ),
            0..80,
        ),
    ) {
        let mut keys = Keys::default();
        let mut restored = Keys::default();
        let mut uses = BTreeMap::new();
        let mut now = LogTime(0);
        let mut epoch = 1;
        for (number, body, millis, epochs, is_restored) in steps {
            now = now + Duration::from_millis(millis);
            epoch += epochs;
            if is_restored {
                restored = by_way_of_a_snapshot(&restored);
            }
            let key = IdempotencyKey { key: (number << 64) | (number % 3), ..key(0, body) };
            let [told, told_after_restoring] = [&mut keys, &mut restored].map(|keys| {
                keys.forget_expired(now);
                claim(keys, key, epoch, now)
            });
            prop_assert_eq!(&told, &told_after_restoring);
            prop_assert!(keys.records().eq(restored.records()));
            if told == Ok(None) {
                let earlier = uses.insert(number, (body, epoch, now));
                prop_assert!(earlier.is_none_or(|(.., time)| time + KEY_TTL < now), "it was forgotten too soon");
            } else {
                let (first_body, first_epoch, time) = uses[&number];
                prop_assert!(now <= time + KEY_TTL + CHUNK_TIME, "it was kept too long");
                prop_assert_eq!(told, if body == first_body { Ok(Some(first_epoch)) } else { Err(ErrorKind::KeyReused) });
            }
        }
    }
}

#[test]
fn twelve_thousand_keys_a_second_fit_in_22_bytes_each_and_a_snapshot_copies_none() {
    const EACH_EPOCH: u64 = 120;
    const EPOCHS: u64 = 70_000;
    let time_of = |epoch| LogTime(0) + Duration::from_millis(10 * epoch);
    let mut keys = Keys::default();
    for epoch in 0..EPOCHS {
        keys.forget_expired(time_of(epoch));
        for number in epoch * EACH_EPOCH..(epoch + 1) * EACH_EPOCH {
            assert_eq!(claim(&mut keys, key(number, 0), epoch, time_of(epoch)), Ok(None));
        }
    }
    assert_eq!(keys.records().map(|records| records.len() as u64).sum::<u64>(), 22 * keys.len());
    assert!(epochal_compat::encode(&keys).len() < 10_000);
    assert!(keys.records().zip(&keys.chunks).all(|(shared, chunk)| shared.as_ptr() == chunk.records.as_ptr()));

    let mut keys = by_way_of_a_snapshot(&keys);
    let mut ask = |number| claim(&mut keys, key(number, 0), EPOCHS, time_of(EPOCHS));
    for epoch in EPOCHS - 64_500..EPOCHS {
        assert_eq!(ask(epoch * EACH_EPOCH + epoch % EACH_EPOCH), Ok(Some(epoch)));
    }
    assert_eq!(ask(0), Ok(None));
    let refusal = (EPOCHS * EACH_EPOCH..).take(300_000).find_map(|number| ask(number).err());
    assert_eq!(refusal, Some(ErrorKind::Overloaded));
    assert_eq!(ask(0), Ok(Some(EPOCHS)), "a retry needs no room");
    let of_another = key(u64::MAX, 0).of_application(FEED);
    assert_eq!(claim(&mut keys, of_another, EPOCHS, time_of(EPOCHS)), Ok(None), "another application has its share");
}

#[test]
fn a_key_that_comes_with_an_api_key_takes_one_place() {
    let mut keys = Keys::default();
    assert_eq!(claim(&mut keys, key(1, 0).of(7), 1, LogTime(0)), Ok(None));
    assert_eq!(keys.len(), 1);
}

#[test]
fn keys_that_were_chosen_to_collide_are_refused_and_others_are_not() {
    let mut keys = Keys::default();
    let mut ask = |key| claim(&mut keys, IdempotencyKey { key, ..self::key(0, 0) }, 1, LogTime(0));
    assert_eq!((0..1000).filter(|number| ask(number << 32).is_ok()).count(), MAX_CHAIN);
    assert_eq!(ask(1), Ok(None));
    let of_another = IdempotencyKey { key: 1000 << 32, ..key(0, 0) }.of_application(FEED);
    assert_eq!(claim(&mut keys, of_another, 1, LogTime(0)), Ok(None));
}

#[test]
fn applications_have_keys_of_their_own_and_an_unknown_one_shares_everybodys() {
    let mut keys = Keys::default();
    let mut epoch = 0;
    let mut ask = |application, number, body| {
        epoch += 1;
        keys = by_way_of_a_snapshot(&keys);
        claim(&mut keys, key(number, body).of_application(application), epoch, LogTime(0))
    };
    assert_eq!(ask(Application::UNKNOWN, 9, 0), Ok(None));
    assert_eq!([ask(SHOP, 1, 0), ask(FEED, 1, 1), ask(Application(3), 1, 1)], [Ok(None); 3]);
    assert_eq!(
        [ask(SHOP, 1, 0), ask(FEED, 1, 1), ask(SHOP, 1, 1)],
        [Ok(Some(2)), Ok(Some(3)), Err(ErrorKind::KeyReused)]
    );
    assert_eq!([0, 2].map(|body| ask(Application::UNKNOWN, 1, body)), [Ok(Some(2)), Err(ErrorKind::KeyReused)]);
    assert_eq!([0, 1].map(|body| ask(SHOP, 9, body)), [Ok(Some(1)), Err(ErrorKind::KeyReused)]);
}

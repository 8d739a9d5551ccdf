//! A made-up marketplace of second-hand and handmade goods.

use fastrand::Rng;
use serde_json::{Value, json};

struct Category {
    name: &'static str,
    goods: &'static [&'static str],
    materials: &'static [&'static str],
    usual_price: u32,
}

const CATEGORIES: &[Category] = &[
    Category {
        name: "furniture",
        goods: &["dining table", "coffee table", "bookcase", "rocking chair", "writing desk", "bench", "wardrobe"],
        materials: &["oak", "walnut", "pine", "teak", "cherry", "rattan"],
        usual_price: 320,
    },
    Category {
        name: "kitchen",
        goods: &["teapot", "serving bowl", "coffee mug", "butter dish", "water jug", "cake stand"],
        materials: &["stoneware", "porcelain", "copper", "enamel", "glass"],
        usual_price: 35,
    },
    Category {
        name: "lighting",
        goods: &["table lamp", "floor lamp", "lantern", "pendant light", "candlestick"],
        materials: &["brass", "copper", "glass", "oak", "paper"],
        usual_price: 85,
    },
    Category {
        name: "textiles",
        goods: &["blanket", "cushion cover", "table runner", "rug", "apron", "quilt"],
        materials: &["wool", "linen", "cotton", "silk", "hemp"],
        usual_price: 60,
    },
    Category {
        name: "jewellery",
        goods: &["ring", "necklace", "bracelet", "brooch", "pair of earrings"],
        materials: &["silver", "gold", "amber", "pearl", "brass"],
        usual_price: 110,
    },
    Category {
        name: "bags",
        goods: &["satchel", "backpack", "tote bag", "wallet", "suitcase"],
        materials: &["leather", "canvas", "waxed cotton", "cork"],
        usual_price: 75,
    },
    Category {
        name: "garden",
        goods: &["planter", "bird feeder", "bench", "trellis", "potting table"],
        materials: &["cedar", "oak", "zinc", "cast iron", "willow"],
        usual_price: 55,
    },
];
const STYLES: &[&str] = &["Rustic", "Victorian", "Mid-century", "Art deco", "Minimalist", "Small", "Large", "Painted"];
const TOWNS: &[&str] = &["Bristol", "Copenhagen", "Ghent", "Kyoto", "Lisbon", "Oaxaca", "Portland", "Tallinn"];
const REMARKS: &[&str] = &[
    "Barely used, and still in its box.",
    "A few scratches, as the photos show.",
    "Carefully restored last winter.",
    "One of a kind, and signed by the maker.",
    "It has been in the family for three generations.",
    "Made to order in about two weeks.",
];
const TAGS: &[&str] = &["handmade", "vintage", "free-shipping", "gift", "sale"];

/// The body of the request that creates the index.
pub fn index() -> Value {
    json!({"mappings": {"properties": {
        "title": {"type": "text"},
        "description": {"type": "text"},
        "category": {"type": "keyword"},
        "tags": {"type": "keyword"},
        "price": {"type": "integer"},
    }}})
}

/// The listing with this id, as first offered.
pub fn listing(id: u64) -> Value {
    let random = &mut Rng::with_seed(id);
    let category = pick(random, CATEGORIES);
    let material = pick(random, category.materials);
    let good = pick(random, category.goods);
    json!({
        "title": format!("{} {material} {good}", pick(random, STYLES)),
        "description": format!("This {material} {good} comes from {}. {}", pick(random, TOWNS), pick(random, REMARKS)),
        "category": category.name,
        "tags": tags(random),
        "price": price(random, category),
    })
}

/// What its seller might change about a listing.
pub fn edit(id: u64, random: &mut Rng) -> Value {
    match random.u8(..4) {
        0 => json!({"tags": tags(random)}),
        _ => json!({"price": price(random, pick(&mut Rng::with_seed(id), CATEGORIES))}),
    }
}

fn pick<'a, T>(random: &mut Rng, choices: &'a [T]) -> &'a T {
    &choices[random.usize(..choices.len())]
}

fn tags(random: &mut Rng) -> Vec<&'static str> {
    TAGS.iter().copied().filter(|_| random.u8(..3) == 0).collect()
}

fn price(random: &mut Rng, category: &Category) -> u32 {
    random.u32(category.usual_price / 3..=category.usual_price * 2)
}

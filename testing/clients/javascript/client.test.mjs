// OpenSearch's JavaScript client, used as its own guide uses it.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { Client } from '@opensearch-project/opensearch';

const nodes = process.env.EPOCHAL_URLS.split(',');
const client = new Client({ nodes, compression: 'gzip', suggestCompression: true });
after(() => client.close());

const woods = ['oak', 'pine', 'teak'];
const listings = Array.from({ length: 900 }, (_, price) => ({
  title: `${woods[price % 3]} table`,
  wood: woods[price % 3],
  price,
}));

function load(index, datasource = listings, onDrop = assert.fail) {
  const onDocument = (listing) => ({ index: { _index: index, _id: `${listing.price}` } });
  return client.helpers.bulk({ datasource, onDocument, onDrop, flushBytes: 10_000 });
}

test('documents', async () => {
  const place = { index: 'js-documents', id: 'a/b' };
  await client.indices.create({ index: place.index, body: { mappings: { properties: { title: { type: 'text' } } } } });
  await client.index({ ...place, body: listings[0], refresh: true });
  assert.equal((await client.update({ ...place, body: { doc: { price: 7 } } })).body.result, 'updated');
  assert.deepEqual((await client.get(place)).body._source, { ...listings[0], price: 7 });
  await assert.rejects(client.create({ ...place, body: {} }), { statusCode: 409 });
  await client.delete(place);
  assert.equal((await client.exists(place)).body, false);
});

test('bulk helper', async () => {
  const index = 'js-bulk';
  assert.equal((await load(index)).successful, listings.length);
  const dropped = [];
  await load(index, [{ price: 'cheap' }, { price: 1000 }], ({ error }) => dropped.push(error.type));
  assert.deepEqual(dropped, ['mapper_parsing_exception']);
  assert.equal((await client.count({ index })).body.count, listings.length + 1);
});

test('search and aggregate', async () => {
  await load('js-search');
  await client.indices.updateAliases({ body: { actions: [{ add: { index: 'js-search', alias: 'js-shop' } }] } });
  const query = { bool: { must: { match: { title: 'oak teak' } }, filter: { range: { price: { lt: 7 } } } } };
  const aggs = { woods: { terms: { field: 'wood.keyword' } } };
  const search = { index: 'js-shop', body: { query, aggs, sort: { price: 'desc' }, size: 3 } };
  const { hits, aggregations } = (await client.search(search)).body;
  assert.deepEqual([hits.total.value, hits.hits.map((hit) => hit._id)], [5, ['6', '5', '3']]);
  assert.deepEqual(aggregations.woods.buckets, [{ key: 'oak', doc_count: 3 }, { key: 'teak', doc_count: 2 }]);
  assert.deepEqual(await client.helpers.search(search), [6, 5, 3].map((price) => listings[price]));
});

test('page with a point in time', async () => {
  const index = 'js-pages';
  await load(index);
  const { pit_id } = (await client.createPit({ index, keep_alive: '1m' })).body;
  const body = { pit: { id: pit_id, keep_alive: '1m' }, sort: ['price'], size: 250 };
  const seen = [];
  for (;;) {
    const page = await client.search({ body });
    const { hits } = page.body.hits;
    if (hits.length === 0) break;
    assert.equal(page.headers['content-encoding'], 'gzip');
    seen.push(...hits.map((hit) => hit._source));
    body.search_after = hits.at(-1).sort;
    await client.delete({ index, id: `${listings.length - seen.length}` });
  }
  assert.deepEqual(seen, listings);
  assert.equal((await client.deletePit({ body: { pit_id: [pit_id] } })).body.pits[0].successful, true);
});

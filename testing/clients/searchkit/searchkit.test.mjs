// Searchkit, which answers InstantSearch's requests. It only searches, so the test fills the index itself.

import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { createRequire } from 'node:module';

const Searchkit = createRequire(import.meta.url)('searchkit').default;
const [host] = process.env.EPOCHAL_URLS.split(',');

const variant = (colour, size, price) => ({ colour, size, price });
const listings = [
  { name: 'Oak dining table', brand: 'Nordic Home', rating: 5, variants: [variant('brown', 'L', 400), variant('white', 'S', 250)] },
  { name: 'Oak chair', brand: 'Nordic Home', rating: 4, variants: [variant('brown', 'S', 90), variant('brown', 'L', 120)] },
  { name: 'Pine table', brand: 'Woodland', rating: 3, variants: [variant('white', 'L', 150)] },
  { name: 'Steel lamp', brand: 'Lumen', rating: 4, variants: [] },
];

const searchkit = new Searchkit({
  connection: { host },
  search_settings: {
    search_attributes: [{ field: 'name', weight: 3 }, 'brand'],
    result_attributes: ['name', 'rating'],
    highlight_attributes: ['name'],
    snippet_attributes: ['brand:20'],
    facet_attributes: [
      { attribute: 'brand', field: 'brand.keyword', type: 'string' },
      { attribute: 'rating', field: 'rating', type: 'numeric' },
      { attribute: 'colour', field: 'colour', type: 'string', nestedPath: 'variants' },
      { attribute: 'price', field: 'price', type: 'numeric', nestedPath: 'variants' },
    ],
    sorting: {
      default: { field: '_score', order: 'desc' },
      _best: [{ field: 'rating', order: 'desc' }, { field: 'brand.keyword', order: 'asc' }],
      _cheapest: { field: 'price', order: 'asc', mode: 'min', nestedPath: 'variants' },
      _dearest: { field: 'price', order: 'desc', mode: 'avg', nestedPath: 'variants' },
    },
  },
});

async function send(method, path, body) {
  const response = await fetch(host + path, { method, body: JSON.stringify(body), headers: { 'content-type': 'application/json' } });
  assert.ok(response.ok, await response.text());
}

async function search(params, order = '') {
  const { results } = await searchkit.handleInstantSearchRequests([{ indexName: `searchkit${order}`, params }]);
  return results[0];
}

const names = (result) => result.hits.map((hit) => hit.name);

before(async () => {
  const keyword = { type: 'keyword' };
  const properties = {
    name: { type: 'text' },
    brand: { type: 'text', fields: { keyword } },
    rating: { type: 'integer' },
    variants: { type: 'nested', properties: { colour: keyword, size: keyword, price: { type: 'integer' } } },
  };
  await send('PUT', '/searchkit', { mappings: { properties } });
  for (const [id, listing] of listings.entries()) {
    await send('PUT', `/searchkit/_doc/${id}?refresh=true`, listing);
  }
});

after(() => send('DELETE', '/searchkit'));

test('it finds typos and unfinished words, and highlights them', async () => {
  assert.deepEqual(names(await search({ query: 'tabel' })), ['Pine table', 'Oak dining table']);
  const result = await search({ query: 'oak din', highlightPreTag: '[', highlightPostTag: ']' });
  assert.deepEqual(names(result), ['Oak dining table', 'Oak chair']);
  assert.equal(result.hits[0]._highlightResult.name.value, '[Oak] [dining] table');
});

test('it counts facets, of listings and of their variants', async () => {
  const result = await search({ query: '', facets: ['*'] });
  assert.deepEqual(result.facets.brand, { 'Nordic Home': 2, Lumen: 1, Woodland: 1 });
  assert.deepEqual(result.facets.colour, { brown: 3, white: 2 });
  assert.deepEqual(result.facets_stats.price, { min: 90, avg: 202, max: 400, sum: 1010 });
  assert.deepEqual(result.facets_stats.rating, { min: 3, avg: 4, max: 5, sum: 16 });
});

test('it searches among the values of a facet', async () => {
  const values = async (facetName, facetQuery) => (await search({ facetName, facetQuery })).facetHits.map((hit) => hit.value);
  assert.deepEqual(await values('brand', 'hom'), ['Nordic Home']);
  assert.deepEqual(await values('colour', 'w'), ['white']);
});

test('it filters by facets, numbers and strings', async () => {
  const found = async (params) => names(await search(params, '_best'));
  assert.deepEqual(await found({ facetFilters: [['brand:Lumen', 'brand:Woodland']] }), ['Steel lamp', 'Pine table']);
  assert.deepEqual(await found({ numericFilters: ['rating>=4'], filters: 'NOT brand:Lumen' }), ['Oak dining table', 'Oak chair']);
  assert.deepEqual(await found({ facetFilters: [['colour:white']] }), ['Oak dining table', 'Pine table']);
});

test('one variant must be within both ends of a price range, and is shown', async () => {
  const result = await search({ numericFilters: ['price>=100', 'price<=130'] });
  assert.deepEqual(names(result), ['Oak chair']);
  assert.deepEqual(result.hits[0].inner_hits.variants.hits.hits.map((hit) => hit._source), [variant('brown', 'L', 120)]);
  assert.deepEqual(names(await search({ numericFilters: ['price>=300', 'price<=350'] })), []);
});

test('it sorts by the prices of variants, and pages', async () => {
  assert.deepEqual(names(await search({ hitsPerPage: 2 }, '_cheapest')), ['Oak chair', 'Pine table']);
  const second = await search({ hitsPerPage: 2, page: 1 }, '_dearest');
  assert.deepEqual([names(second), second.nbHits, second.nbPages], [['Oak chair', 'Steel lamp'], 4, 2]);
});

test('it sees updates and deletions', async () => {
  await send('POST', '/searchkit/_update/3?refresh=true', { doc: { variants: [variant('green', 'S', 30)] } });
  await send('DELETE', '/searchkit/_doc/2?refresh=true');
  assert.deepEqual((await search({ facets: ['colour'] })).facets.colour, { brown: 3, green: 1, white: 1 });
});

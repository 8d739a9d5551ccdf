// A whole Vendure server with its Elasticsearch plugin, on a database in memory, driven through its GraphQL APIs.
// The plugin logs most failures and goes on, so the log is checked too.

const assert = require('node:assert/strict');
const { mkdtempSync, rmSync, writeFileSync } = require('node:fs');
const { tmpdir } = require('node:os');
const { after, afterEach, before, test } = require('node:test');
const { setTimeout } = require('node:timers/promises');
const { DefaultJobQueuePlugin, mergeConfig } = require('@vendure/core');
const { ElasticsearchPlugin } = require('@vendure/elasticsearch-plugin');
const { ElasticsearchService } = require('@vendure/elasticsearch-plugin/lib/src/elasticsearch.service');
const { SqljsInitializer, createTestEnvironment, registerInitializer, testConfig } = require('@vendure/testing');
const gql = require('graphql-tag');

const [node] = process.env.EPOCHAL_URLS.split(',');
const folder = mkdtempSync(`${tmpdir()}/vendure-`);
registerInitializer('sqljs', new SqljsInitializer(folder));

const complaints = [];
const ignore = () => {};
const complain = (message, context) => /elastic/i.test(`${context} ${message}`) && complaints.push(message);
const { server, adminClient, shopClient } = createTestEnvironment(
  mergeConfig(testConfig, {
    apiOptions: { hostname: '127.0.0.1', port: Number(process.env.SHOP_PORT) },
    logger: { error: complain, warn: complain, info: ignore, verbose: ignore, debug: ignore },
    plugins: [
      DefaultJobQueuePlugin,
      ElasticsearchPlugin.init({ clientOptions: { node }, searchConfig: { priceRangeBucketInterval: 10000 } }),
    ],
  }),
);

const PRODUCTS = `name,slug,description,assets,facets,optionGroups,optionValues,sku,price,taxCategory,stockOnHand,trackInventory,variantAssets,variantFacets
Oak table,oak-table,A solid dining table,oak.png,material:oak,size,small,OT-S,250.00,standard,5,true,,
,,,,,,large,OT-L,400.00,standard,0,true,,
Oak chair,oak-chair,Goes with the table,,material:oak,,,OC,90.00,standard,9,true,,
Steel lamp,steel-lamp,A bright light,,material:steel,,,SL,30.00,standard,0,true,,
`;
const ONE_PIXEL = 'iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNkYPhfDwAChwGA60e6kgAAAABJRU5ErkJggg==';

const initialData = {
  defaultLanguage: 'en',
  defaultZone: 'Europe',
  countries: [{ name: 'Austria', code: 'AT', zone: 'Europe' }],
  taxRates: [{ name: 'standard', percentage: 20 }],
  shippingMethods: [],
  paymentMethods: [],
  collections: [{ name: 'Oak', filters: [{ code: 'facet-value-filter', args: { facetValueNames: ['oak'], containsAny: false } }] }],
};

const admin = (text) => adminClient.query(gql(text));

async function search(input) {
  const query = gql`
    query ($input: SearchInput!) {
      search(input: $input) {
        totalItems
        items { productName sku productAsset { id focalPoint { x y } } }
        facetValues { count facetValue { id name } }
        collections { count collection { name } }
        prices { range { min max } buckets { to count } }
      }
    }
  `;
  return (await shopClient.query(query, { input: { sort: { price: 'ASC' }, ...input } })).search;
}

const skus = async (input = {}) => (await search(input)).items.map((item) => item.sku);

/** The index is kept up to date by jobs in the background. */
async function eventually(read, expected) {
  for (const deadline = Date.now() + 60_000; ; await setTimeout(100)) {
    try {
      return assert.deepEqual(await read(), expected);
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

async function reindex() {
  const { reindex: job } = await admin('mutation { reindex { id } }');
  await eventually(async () => (await admin(`{ job(jobId: "${job.id}") { state } }`)).job.state, 'COMPLETED');
}

async function settle() {
  const unsettled = '{ jobs(options: { filter: { isSettled: { eq: false } } }) { totalItems } }';
  await eventually(async () => (await admin(unsettled)).jobs.totalItems, 0);
}

before(async () => {
  writeFileSync(`${folder}/products.csv`, PRODUCTS);
  writeFileSync(`${folder}/oak.png`, Buffer.from(ONE_PIXEL, 'base64'));
  server.vendureConfig.importExportOptions.importAssetsDir = folder;
  await server.init({ initialData, productsCsvPath: `${folder}/products.csv`, customerCount: 0 });
  // It has started twice, and the first time, which filled the database, ended with jobs under way.
  complaints.length = 0;
  await adminClient.asSuperAdmin();
  await settle();
  await reindex();
});

afterEach(() => assert.deepEqual(complaints.splice(0), []));

after(async () => {
  await server.destroy();
  rmSync(folder, { recursive: true });
});

test('it finds variants by misspelled words, and groups them by product', async () => {
  assert.deepEqual(await skus({ term: 'tabel' }), ['OC', 'OT-S', 'OT-L']);
  const grouped = await search({ term: 'oak', groupByProduct: true, sort: { name: 'DESC' } });
  assert.deepEqual([grouped.totalItems, grouped.items.map((item) => item.productName)], [2, ['Oak table', 'Oak chair']]);
  assert.deepEqual(await skus({ skip: 1, take: 2, groupBySKU: true }), ['OC', 'OT-S']);
});

test('it counts facets, collections and prices, and filters by them', async () => {
  const { facetValues, collections, prices } = await search({ groupByProduct: true });
  assert.deepEqual(Object.fromEntries(facetValues.map((it) => [it.facetValue.name, it.count])), { oak: 2, steel: 1 });
  assert.deepEqual(collections, [{ count: 2, collection: { name: 'Oak' } }]);
  assert.deepEqual(prices.range, { min: 3000, max: 40000 });
  assert.deepEqual(prices.buckets.map((it) => [it.to, it.count]), [[10000, 2], [30000, 1], [50000, 1]]);

  const steel = facetValues.find((it) => it.facetValue.name === 'steel').facetValue.id;
  assert.deepEqual(await skus({ facetValueFilters: [{ and: steel }] }), ['SL']);
  assert.deepEqual(await skus({ collectionSlug: 'oak', inStock: true }), ['OC', 'OT-S']);
  assert.deepEqual(await skus({ priceRange: { min: 5000, max: 30000 } }), ['OC', 'OT-S']);
});

test('it finds nothing amiss with an index that exists', () => server.app.get(ElasticsearchService).createIndicesIfNotExists());

test('it follows changes to an image', { skip: process.env.CONTROL_URL && 'our peer lacks _update_by_query' }, async () => {
  const image = async () => (await search({ term: 'solid' })).items[0].productAsset;
  const { id } = await image();
  await admin(`mutation { updateAsset(input: { id: "${id}", focalPoint: { x: 0.25, y: 0.5 } }) { id } }`);
  await eventually(image, { id, focalPoint: { x: 0.25, y: 0.5 } });
  await admin(`mutation { deleteAsset(input: { assetId: "${id}", force: true }) { result } }`);
  await eventually(image, null);
});

test('it follows updates and deletions, and reindexes to the same', async () => {
  await admin('mutation { updateProductVariants(input: [{ id: "T_2", price: 1000 }]) { id } }');
  await eventually(skus, ['OT-L', 'SL', 'OC', 'OT-S']);
  await admin('mutation { deleteProduct(id: "T_3") { result } }');
  await eventually(skus, ['OT-L', 'OC', 'OT-S']);
  await settle();
  await reindex();
  assert.deepEqual(await skus(), ['OT-L', 'OC', 'OT-S']);
});

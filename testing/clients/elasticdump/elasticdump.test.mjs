// elasticdump, by the recipes of its own README. It exits with 0 after many a failure, so the copies are compared.
// With PEER_URL, the other side is that OpenSearch.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { before, test } from 'node:test';

const [own, otherGateway] = process.env.EPOCHAL_URLS.split(',');
const other = process.env.PEER_URL ?? otherGateway ?? own;
const [original, copy, copyOfCopy, restored] = [
  `${other}/dump-original`,
  `${own}/dump-copy`,
  `${other}/dump-copy-of-copy`,
  `${own}/dump-restored`,
];

async function send(method, url, body) {
  const text = typeof body === 'string' ? body : JSON.stringify(body);
  const response = await fetch(url, { method, body: text, headers: { 'content-type': 'application/json' } });
  const answer = await response.json();
  assert.ok(response.ok && !answer.errors, JSON.stringify(answer));
  return answer;
}

function dump(input, output, type) {
  const options = [`--input=${input}`, `--output=${output}`, `--type=${type}`, '--limit=400', '--throttleInterval=1'];
  execFileSync('node_modules/.bin/elasticdump', options);
}

async function contents(index) {
  await send('POST', `${index}/_refresh`);
  const [{ mappings, settings }] = Object.values(await send('GET', index));
  const search = { query: { match: { title: 'tables' } }, sort: 'price', size: 2000 };
  const { hits } = await send('POST', `${index}/_search`, search);
  const documents = hits.hits.map((hit) => [hit._id, hit._routing, hit._source]);
  assert.equal(documents.length, 1000);
  return { mappings, analysis: settings.index.analysis, documents };
}

function deleteIndexes() {
  return Promise.all([original, copy, copyOfCopy, restored].map((index) => fetch(index, { method: 'DELETE' })));
}

before(async () => {
  await deleteIndexes();
  const analysis = { analyzer: { stems: { tokenizer: 'standard', filter: ['lowercase', 'porter_stem'] } } };
  const properties = { title: { type: 'text', analyzer: 'stems' }, price: { type: 'integer' }, tags: { type: 'keyword' } };
  const mappings = { dynamic: 'strict', _meta: { owner: 'shop' }, properties };
  await send('PUT', original, { settings: { analysis, refresh_interval: '5s' }, mappings });
  const lines = Array.from({ length: 1000 }, (_, price) => [
    { index: { _id: `${price}`, routing: price % 10 ? undefined : 'north' } },
    { title: 'Oak table', price, tags: ['a', 'b'] },
  ]);
  await send('POST', `${original}/_bulk?refresh=true`, lines.flat().map((line) => `${JSON.stringify(line)}\n`).join(''));
});

test('an index is copied in and out with its analyzers and its mapping', async () => {
  for (const [from, to] of [[original, copy], [copy, copyOfCopy]]) {
    ['analyzer', 'mapping', 'data'].forEach((type) => dump(from, to, type));
    assert.deepEqual(await contents(to), await contents(original));
  }
});

test('an index is restored from files', async (t) => {
  const folder = mkdtempSync(`${tmpdir()}/elasticdump-`);
  t.after(() => rmSync(folder, { recursive: true }));
  for (const type of ['settings', 'mapping', 'data']) {
    dump(original, `${folder}/${type}.json`, type);
    dump(`${folder}/${type}.json`, restored, type);
  }
  assert.deepEqual(await contents(restored), await contents(original));
});

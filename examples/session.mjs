// Carries min_epoch and Idempotency-Key with OpenSearch's JavaScript client. Give it gateways' URLs, with commas.

import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { Client } from '@opensearch-project/opensearch';

class Session {
  epoch = 0; // The highest that this user has seen.

  constructor(client) {
    this.client = client;
  }

  async add(index, document, key) {
    // The client's own retries repeat the header, so they cannot add the document twice.
    const { body } = await this.client.index({ index, body: document }, { headers: { 'Idempotency-Key': key } });
    this.epoch = Math.max(this.epoch, body._epoch);
    return body;
  }

  async search(index, search) {
    const { body } = await this.client.search({ index, body: search }, { querystring: { min_epoch: this.epoch } });
    this.epoch = Math.max(this.epoch, body.epoch);
    return body;
  }
}

const session = new Session(new Client({ nodes: process.argv[2].split(',') }));
const key = randomUUID();
const first = await session.add('example', { title: 'Oak table' }, key);
const again = await session.add('example', { title: 'Oak table' }, key); // As if the first answer had been lost.
assert.equal(again._id, first._id);

const answer = await session.search('example', { query: { ids: { values: [first._id] } } });
assert.equal(answer.hits.total.value, 1);
console.log(`written once, in epoch ${first._epoch}; found at epoch ${answer.epoch}, stale: ${answer.stale}`);

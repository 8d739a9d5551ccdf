// Loads a file with the JavaScript client's `helpers.bulk`.
import { readFileSync } from 'node:fs';
import { Client } from '@opensearch-project/opensearch';

const [node, _index, file] = process.argv.slice(2);
const lines = readFileSync(file, 'utf8').trim().split('\n').map((line) => JSON.parse(line));
const ids = new Map(lines.map(({ _id, _source }) => [_source, _id]));
const onDocument = (source) => ({ index: { _index, _id: ids.get(source) } });
console.log(await new Client({ node }).helpers.bulk({ datasource: [...ids.keys()], onDocument }));

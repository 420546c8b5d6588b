// Usage: node first-order.js ENDPOINTS GENESIS_FILE KEY_FILE
import { readFileSync } from "node:fs";
import { Client, Key, parseGenesis } from "furrow-client";

const [endpoints, genesisFile, keyFile] = process.argv.slice(2);
const client = new Client({
  endpoints: endpoints.split(","),
  genesis: parseGenesis(readFileSync(genesisFile, "utf8")),
  key: await Key.parseFile(readFileSync(keyFile, "utf8")),
});
try {
  const result = await client.executeActions(client.getMarket("M0-PERP").makeOrder("buy", "999.50", "0.25"));
  console.log(result.height, result.events);
} finally {
  client.close();
}

// Runs the plan on standard input with @grpc/grpc-js, and prints the responses. See clients_test.go.
const fs = require("node:fs");
const grpc = require("@grpc/grpc-js");

const plan = JSON.parse(fs.readFileSync(0));
const credentials = plan.TLSFiles
  ? grpc.credentials.createSsl(...plan.TLSFiles.map((path) => fs.readFileSync(path)))
  : grpc.credentials.createInsecure();
const client = new grpc.Client(plan.Address, credentials, {
  "grpc.default_compression_algorithm": grpc.compressionAlgorithms[plan.UsesGzip ? "gzip" : "identity"],
  // Node refuses an IP address as the TLS server name.
  "grpc.ssl_target_name_override": "localhost",
});
const serializeRequest = (text) => Buffer.from(text, "base64");
const deserializeResponse = (buffer) => ({ Response: buffer.toString("base64") });

function runCall(call) {
  return new Promise((resolve) =>
    client.makeUnaryRequest(call.Method, serializeRequest, deserializeResponse, call.Request, { deadline: Date.now() + 100_000 },
      (error, response) => resolve(error ? { Error: `${error.code} ${error.details}` } : response)));
}

function startWatch() {
  const stream = client.makeBidiStreamRequest(plan.Watch.Method, serializeRequest, deserializeResponse);
  stream.write(plan.Watch.Request);
  return stream[Symbol.asyncIterator]();
}

async function runPlan() {
  const streams = Array.from({ length: plan.StreamCount }, startWatch);
  const receiveFromAll = () => Promise.all(streams.map(async (stream) => (await stream.next()).value));
  await receiveFromAll();
  const results = [];
  for (const calls of plan.Phases) {
    results.push(await Promise.all(calls.map(runCall)));
  }
  results.push(await receiveFromAll());
  process.stdout.write(JSON.stringify(results), () => process.exit());
}

runPlan();

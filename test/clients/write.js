// Writes the readings on standard input, one JSON array a line, with InfluxDB's JavaScript client.
import { createInterface } from "node:readline";
import { InfluxDB, Point, setLogger } from "@influxdata/influxdb-client";

setLogger({ warn: (message) => console.error(message), error: (message) => console.error(message) });

const influx = new InfluxDB({ url: process.argv[2], token: "any" });
const writer = influx.getWriteApi("veltra", "meters", "ms", { flushInterval: 200, minRetryDelay: 500 });

for await (const line of createInterface({ input: process.stdin })) {
  for (const { Meter, Millis, Voltage, Load } of JSON.parse(line)) {
    writer.writePoint(
      new Point("reading").tag("meter", Meter).floatField("voltage", Voltage).intField("load", Load).timestamp(Millis),
    );
  }
}
await writer.close();

// Numbers, times and orders in words.

export const number = (value) => value.toLocaleString("en");
export const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 }).format;
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
export const spaced = (name) => name.replaceAll("_", " ");
export const pairs = (object) => Object.entries(object ?? {}).map(([name, value]) => `${name}=${value}`).join(" ");
export const joined = (...parts) => parts.filter(Boolean).join(" · ");

export const utc = (time) => new Date(time * 1000).toJSON()?.slice(0, -5).replace("T", " ") ?? "never";
// With the date, unless it is today's.
export const clock = (time) => `${utc(time).replace(utc(Date.now() / 1000).slice(0, 11), "")} UTC`;

export const SINCE = { "1h": "The last hour", "24h": "The last day", "7d": "The last week" };

export function span(seconds) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([least]) => seconds >= 1.9 * least) ?? [1, "s"];
  return `${Math.round(seconds / size)} ${unit}`;
}

export const ago = (time) => `${span(Math.max(0, Date.now() / 1000 - time))} ago`;
export const expiry = (time) => `Expires ${clock(time)}, in ${span(Math.max(0, time - Date.now() / 1000))}`;

// A veto's reason may begin with its author already.
export const signed = ({ author, reason }) =>
  !reason ? author : reason.startsWith(`${author} `) ? reason : `${author}: ${reason}`;

export const threshold = ({ above, below }) => ((above ?? null) === null ? `below ${below}` : `above ${above}`);

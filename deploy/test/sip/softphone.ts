import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

const SAMPLE_RATE = 8000;
const WINDOW_SAMPLE_COUNT = 4000;
const WAV_HEADER_BYTES = 44;
const TONE_SECONDS = 120;

/**
 * Takes 20 ms of samples every 20 ms, as a sound card does, from a pipe that F_SETPIPE_SZ has shrunk. The module sndfile is
 * no substitute, because baresip 1.0 removes it from a call that is held.
 */
const SPEAKER_SCRIPT = `sysread(STDIN, $samples, 65536) || exit until fcntl(STDIN, 1031, 4096);
while (sysread(STDIN, $samples, 320)) { syswrite(STDOUT, $samples); select(undef, undef, undef, 0.019); }
`;

/** A baresip that answers at once, plays one tone, and writes the output of its speaker to a file. */
export class Softphone {
  readonly command: [string, ...string[]];

  /** It uses the SIP ports `port` and `port + 1`, and the RTP ports from `port + 2` through `port + 9`. */
  constructor(
    readonly directory: string,
    readonly number: string,
    readonly port: number,
    readonly frequencyHz: number,
  ) {
    mkdirSync(directory);
    writeFileSync(join(directory, "tone.wav"), createToneFile(frequencyHz));
    writeFileSync(join(directory, "accounts"), `<sip:${number}@127.0.0.1:${port}>;regint=0;answermode=auto\n`);
    const settings = {
      sip_listen: `127.0.0.1:${port}`,
      net_interface: "127.0.0.1",
      rtp_ports: `${port + 2}-${port + 9}`,
      audio_source: `aufile,${join(directory, "tone.wav")}`,
      audio_player: "alsa,speaker",
      audio_buffer: "600-2000",
      audio_alert: "aubridge,alert",
      audio_path: directory,
      module_path: "/usr/lib/baresip/modules",
    };
    const modules = ["g711", "aufile", "aubridge", "alsa"].map((name) => `module ${name}.so`);
    const lines = [...Object.entries(settings).map((entry) => entry.join(" ")), ...modules];
    writeFileSync(join(directory, "config"), [...lines, "module_tmp account.so", "module_app menu.so", ""].join("\n"));
    writeFileSync(join(directory, "speaker.pl"), SPEAKER_SCRIPT);
    writeFileSync(join(directory, "speaker.raw"), "");
    const pipe = `|perl ${directory}/speaker.pl >>${directory}/speaker.raw`;
    writeFileSync(join(directory, "alsa.conf"), `pcm.speaker { type file; slave.pcm { type null }; file "${pipe}" }\n`);
    this.command = ["env", `ALSA_CONFIG_PATH=${directory}/alsa.conf`, "baresip", "-f", directory];
  }

  /** Returns whether the last half second that this phone has received is the tone of `other`, and little else. */
  hearsPhone(other: Softphone): boolean {
    const file = readFileSync(join(this.directory, "speaker.raw"));
    const start = (file.length & ~1) - 2 * WINDOW_SAMPLE_COUNT;
    if (start < 0) return false;
    let [real, imaginary, energy] = [0, 0, 1];
    for (let index = 0; index < WINDOW_SAMPLE_COUNT; index++) {
      const sample = file.readInt16LE(start + 2 * index);
      const angle = (2 * Math.PI * other.frequencyHz * index) / SAMPLE_RATE;
      real += sample * Math.cos(angle);
      imaginary += sample * Math.sin(angle);
      energy += sample ** 2;
    }
    return (2 * (real ** 2 + imaginary ** 2)) / WINDOW_SAMPLE_COUNT / energy > 0.8;
  }
}

function createToneFile(frequencyHz: number): Buffer {
  const dataBytes = 2 * SAMPLE_RATE * TONE_SECONDS;
  const file = Buffer.alloc(WAV_HEADER_BYTES + dataBytes);
  file.write("RIFF....WAVEfmt ");
  file.writeUInt32LE(file.length - 8, 4);
  // The size of the format chunk; PCM and mono; the sample and byte rates; 2 bytes and 16 bits a sample.
  [16, 0x1_0001, SAMPLE_RATE, 2 * SAMPLE_RATE, 0x10_0002].forEach((word, index) =>
    file.writeUInt32LE(word, 16 + 4 * index),
  );
  file.write("data", 36);
  file.writeUInt32LE(dataBytes, 40);
  for (let index = 0; index < dataBytes / 2; index++) {
    const sample = 8000 * Math.sin((2 * Math.PI * frequencyHz * index) / SAMPLE_RATE);
    file.writeInt16LE(Math.round(sample), WAV_HEADER_BYTES + 2 * index);
  }
  return file;
}

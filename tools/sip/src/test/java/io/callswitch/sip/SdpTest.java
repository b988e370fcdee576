package io.callswitch.sip;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SdpTest {
    private static final String AUDIO = "c=IN IP4 192.0.2.1\nm=audio 4000 RTP/AVP 0\n";

    @Test
    void answersVideoOfferWithDisabledStreamInItsPosition() {
        Sdp offer = Sdp.parseText("v=0\nc=IN IP4 192.0.2.2\nm=video 6000 RTP/AVP 96\nm=audio 5000 RTP/AVP 0\n");
        Sdp answer = Sdp.parseText("a=sendonly\n" + AUDIO + "a=ptime:20\n");

        assertThat(answer.copyLayout(offer).formatText(7, 2).lines().skip(4))
                .containsExactly(
                        "m=video 0 RTP/AVP 96",
                        "c=IN IP4 0.0.0.0",
                        "m=audio 4000 RTP/AVP 0",
                        "c=IN IP4 192.0.2.1",
                        "a=ptime:20",
                        "a=sendonly");
    }

    @Test
    void ignoresEndpointsOwnCopyOfAdaptersAttribute() {
        Sdp sdp = Sdp.parseText(AUDIO + "a=x-callswitch:answer 2\n");
        String media = new MediaDescription(MediaDescription.Kind.OFFER, "1", sdp).formatMedia();

        assertThat(media).doesNotContain("answer");
        assertThat(MediaDescription.parseMedia(media).sdp()).isEqualTo(sdp);
    }

    @Test
    void keepsLargestAcceptedStreamWithinMediaLimit() {
        int length = 4096;
        while (Sdp.parseText(AUDIO + "a=" + "x".repeat(length)) == null) {
            length--;
        }
        Sdp sdp = Sdp.parseText(AUDIO + "a=" + "x".repeat(length));

        assertThat(new MediaDescription(MediaDescription.Kind.ANSWER, "f".repeat(16), sdp).formatMedia())
                .hasSizeBetween(3800, 4096);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "m=audio 4000 RTP/AVP 0", "c=IN IP4 192.0.2.1\nm=audio 0 RTP/AVP 0", AUDIO + "m=video"})
    void rejectsTextWithoutUsableAudio(String text) {
        assertThat(Sdp.parseText(text)).isNull();
    }
}

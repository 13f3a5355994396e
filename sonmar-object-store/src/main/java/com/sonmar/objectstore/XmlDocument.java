package com.sonmar.objectstore;

import com.google.common.xml.XmlEscapers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Builds a reply's XML document, and parses a request's. */
final class XmlDocument {
    private final StringBuilder text = new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>");
    private final Deque<String> openElements = new ArrayDeque<>();

    XmlDocument(String rootName) {
        startElement(rootName);
    }

    static Element parse(byte[] bytes) throws IOException {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            DocumentBuilder builder = factory.newDocumentBuilder();
            builder.setErrorHandler(new DefaultHandler());
            return builder.parse(new ByteArrayInputStream(bytes)).getDocumentElement();
        } catch (SAXException e) {
            throw S3Error.MALFORMED_X_M_L.toException("invalid XML: %s", e.getMessage());
        } catch (ParserConfigurationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the text of the descendants of {@code root} that are named {@code name}, in document order. */
    static List<String> findTexts(Element root, String name) {
        NodeList nodes = root.getElementsByTagName(name);
        return IntStream.range(0, nodes.getLength())
                .mapToObj(index -> nodes.item(index).getTextContent())
                .toList();
    }

    XmlDocument startElement(String name) {
        openElements.push(name);
        text.append('<').append(name).append('>');
        return this;
    }

    XmlDocument endElement() {
        text.append("</").append(openElements.pop()).append('>');
        return this;
    }

    XmlDocument addElement(String name, Object value) {
        startElement(name);
        text.append(XmlEscapers.xmlAttributeEscaper().escape(value.toString()));
        return endElement();
    }

    /** Closes the open elements and returns the document. */
    byte[] toBytes() {
        while (!openElements.isEmpty()) {
            endElement();
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }
}
